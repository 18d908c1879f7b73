package wold.gateway.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The region and the account to which a cluster's tables belong.
 *
 * @param accountId null if the cluster stands in for every account and region, so that only an ARN's table name counts
 */
public record ArnScope(String region, @Nullable String accountId) {
    public static final String DEFAULT_ACCOUNT_ID = "000000000000";

    public String formatTableArn(String tableName) {
        return "arn:aws:dynamodb:%s:%s:table/%s"
                .formatted(region, Objects.requireNonNullElse(accountId, DEFAULT_ACCOUNT_ID), tableName);
    }

    /** Returns the account of {@code nameOrArn} if that is another one, and otherwise null. */
    @Nullable
    String findOtherAccountId(String nameOrArn) {
        String arnAccountId =
                accountId == null || !TableNames.isArn(nameOrArn) ? null : TableNames.findAccountId(nameOrArn);
        return Objects.equals(arnAccountId, accountId) ? null : arnAccountId;
    }
}
