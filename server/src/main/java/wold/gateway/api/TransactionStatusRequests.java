package wold.gateway.api;

import java.util.List;
import wold.item.Digest;
import wold.transaction.protocol.Result;

/** DescribeTransaction and CancelTransaction. */
final class TransactionStatusRequests {
    private static final String REVOKED_MESSAGE =
            Cancellations.REVOKED + ". A commit from over ten minutes before that would have expired from the ledger";

    private TransactionStatusRequests() {}

    static Runnable prepareDescribe(Call call) {
        Digest token = readToken(call);
        return () -> call.getDatabase().describeTransaction(token, result -> handleResult(call, result));
    }

    static Runnable prepareCancel(Call call) {
        Digest token = readToken(call);
        return () -> call.getDatabase().cancelTransaction(token, result -> handleResult(call, result));
    }

    private static Digest readToken(Call call) {
        return call.getContext().digests().digestToken(Parameters.readOnlyString(call.getJson(), "ClientRequestToken"));
    }

    private static void handleResult(Call call, Result result) {
        switch (result) {
            case Result.Committed _ -> respondWithStatus(call, "COMMITTED");
            case Result.InProgress _ -> respondWithStatus(call, "IN_PROGRESS");
            case Result.Absent _ -> respondWithStatus(call, "NOT_FOUND");
            case Result.Revoked _ ->
                call.respondWithObject(json -> json.writeStringProperty("Status", "UNKNOWN")
                        .writeBooleanProperty("Revoked", true)
                        .writeStringProperty("Message", REVOKED_MESSAGE));
            case Result.Cancelled cancelled ->
                call.respondWithObject(json -> Cancellations.writeReasons(
                        json.writeStringProperty("Status", "CANCELLED"), cancelled.reasons(), List.of()));
            case Result.Refused _,
                    Result.Unknown _,
                    Result.Mismatch _,
                    Result.Written _,
                    Result.Items _,
                    Result.Page _,
                    Result.Versions _,
                    Result.Sizes _,
                    Result.TableSize _,
                    Result.Votes _ -> call.handleFailure(result);
        }
    }

    private static void respondWithStatus(Call call, String status) {
        call.respondWithObject(json -> json.writeStringProperty("Status", status));
    }
}
