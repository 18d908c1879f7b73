package wold.gateway.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.item.ValidationException;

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

    /** Throws DynamoDB's error if {@code arn}, which has {@code arnRegion} and {@code arnAccountId}, is outside this scope. */
    void checkArn(String arn, String arnRegion, String arnAccountId) {
        if (accountId == null) {
            return;
        }
        if (!arnRegion.equals(region)) {
            throw new ValidationException(
                    "This cluster's region is " + region + ". Invalid AWS region in '" + arn + "'");
        }
        if (!arnAccountId.equals(accountId)) {
            throw new ApiException(
                    ApiError.ACCESS_DENIED,
                    "The ARN '" + arn + "' names another account than this cluster's account_id " + accountId);
        }
    }
}
