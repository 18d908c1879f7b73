package wold.tools.location;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.Polling;

/** A process of SeaweedFS on loopback, with one bucket. It accepts the credentials that pom.xml puts into the tests' environment. */
public final class S3Server implements AutoCloseable {
    public static final String REGION = "us-east-1";
    public static final String BUCKET = "backups";

    private final Process process;
    private final int port;
    private final Locations locations;

    /** Skips the test if {@code weed} is not on the PATH. */
    public S3Server(Path directory) throws IOException {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":", -1))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))),
                "SeaweedFS is not installed; .ci/run shows how");
        port = FreePorts.findRange(8);
        Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(
                        System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY")));
        String command = """
                weed -logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
                -s3 -s3.config=s3.json -s3.iam=false -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock \
                -master.raftHashicorp -master.electionTimeout=500ms -master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=0 \
                -s3.port=%d -s3.port.grpc=%d -master.port=%d -master.port.grpc=%d \
                -volume.port=%d -volume.port.grpc=%d -filer.port=%d -filer.port.grpc=%d\
                """.formatted(port, port + 1, port + 2, port + 3, port + 4, port + 5, port + 6, port + 7);
        Path logFile = directory.resolve("weed.log");
        process = new ProcessBuilder(command.split(" ", -1))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        locations = openLocations(port);
        if (!Polling.waitUntil(Duration.ofMinutes(1), Duration.ofMillis(100), () -> !process.isAlive() || isWritable())
                || !process.isAlive()) {
            close();
            throw new IllegalStateException("SeaweedFS did not start: " + Files.readString(logFile));
        }
    }

    public static Locations openLocations(int port) {
        var locations = new Locations();
        locations.endpoint = URI.create("http://127.0.0.1:" + port);
        locations.region = REGION;
        return locations;
    }

    /** Returns the options with which a command reaches the server or the proxy at {@code port}. */
    public static String formatOptions(int port) {
        return "--s3-endpoint http://127.0.0.1:" + port + " --s3-region " + REGION;
    }

    public int getPort() {
        return port;
    }

    public S3Location getLocation(String url) {
        return (S3Location) locations.parseLocation(url);
    }

    public void createBucket(String name) {
        getLocation("s3://" + name).client().createBucket(request -> request.bucket(name));
    }

    private boolean isWritable() {
        try {
            S3Location probe = getLocation("s3://" + BUCKET + "/probe");
            if (probe.client().listBuckets().buckets().isEmpty()) {
                createBucket(BUCKET);
            }
            probe.writeFile(new byte[1]);
            probe.deleteTree();
            return true;
        } catch (SdkException | UncheckedIOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        locations.close();
        process.destroyForcibly().onExit().join();
    }
}
