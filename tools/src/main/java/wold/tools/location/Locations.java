package wold.tools.location;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;
import wold.tools.cluster.CommandException;

/** Opens directories, and URLs of the form {@code s3://BUCKET/PREFIX}. The credentials come from the AWS SDK's default sources. */
public final class Locations implements AutoCloseable {
    static final String S3_SCHEME = "s3://";

    private static final Pattern S3_URL =
            Pattern.compile(S3_SCHEME + "([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(.*?))?/*");

    /** Each file that a restore loads holds one. */
    private static final int MAX_CONNECTION_COUNT = 4_096;

    /** The delays between them sum to at most 13 s. */
    private static final int MAX_ATTEMPT_COUNT = 8;

    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description = "The server of s3:// locations. Default: that of the AWS configuration.")
    public @Nullable URI endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            description = "The region of s3:// locations. Default: that of the AWS configuration.")
    public @Nullable String region;

    private @Nullable S3Client client;

    public Location parseLocation(String text) {
        if (!text.startsWith(S3_SCHEME)) {
            return new FileLocation(Path.of(text));
        }
        Matcher url = S3_URL.matcher(text);
        if (!url.matches()) {
            throw new CommandException(
                    "expected s3://BUCKET or s3://BUCKET/PREFIX with a valid bucket name, got " + text);
        }
        return new S3Location(getClient(), url.group(1), url.group(2) == null ? "" : url.group(2));
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
    }

    private synchronized S3Client getClient() {
        if (client == null) {
            try {
                client = createClient();
            } catch (SdkException | IllegalArgumentException exception) {
                throw new CommandException("cannot create an S3 client: " + exception.getMessage(), exception);
            }
        }
        return client;
    }

    private S3Client createClient() {
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAX_CONNECTION_COUNT)
                        .expectContinueEnabled(false)
                        .socketTimeout(SOCKET_TIMEOUT))
                // Some compatible servers lack the newer checksums. Each write has a Content-MD5, and each manifest
                // those of its files.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration ->
                        configuration.retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .retryOnException(Locations::isConditionalConflict)
                                .build()));
        if (endpoint != null) {
            builder.endpointOverride(endpoint).forcePathStyle(true);
        }
        if (region != null) {
            builder.region(Region.of(region));
        }
        return builder.build();
    }

    /** S3 asks for the retry of a conditional write that overlaps another write. */
    private static boolean isConditionalConflict(Throwable failure) {
        return failure instanceof S3Exception error
                && "ConditionalRequestConflict".equals(error.awsErrorDetails().errorCode());
    }
}
