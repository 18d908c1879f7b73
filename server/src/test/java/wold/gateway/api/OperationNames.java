package wold.gateway.api;

import java.util.List;

/** Exposes the API's operations to the tests of other packages. */
public final class OperationNames {
    private OperationNames() {}

    public static List<String> listNames() {
        return ApiOperation.listOperations().stream().map(ApiOperation::name).toList();
    }
}
