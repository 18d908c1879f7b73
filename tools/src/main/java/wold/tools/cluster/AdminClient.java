package wold.tools.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import wold.client.NodeFailures;
import wold.client.stream.StreamConnection;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;
import wold.node.admin.KeyFence;
import wold.node.admin.OperatorApi;
import wold.node.monitoring.ClusterReport;

/** Sends signed operations to the nodes of a cluster file. Any thread may call it. */
public final class AdminClient implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
    public static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_TRIED_NODES = 12;
    private static final int MAX_CONCURRENT_CALLS = 64;

    /** A node without a majority answers them only with the signature of the cluster's authority. */
    private static final Set<String> SIGNED_OPERATIONS = Set.of(
            "DescribeCluster",
            "DescribeEncryption",
            "DescribeNode",
            "DescribeReplicas",
            "DescribeTraces",
            "DescribeTraffic",
            "FoundShards",
            "ListCachedKeyIds",
            "ScanAttempts");

    /** A node's answer. */
    public record Response(int statusCode, byte[] body) {
        public boolean isSuccess() {
            return statusCode == 200;
        }

        /** Returns a missing node if the body is not JSON. */
        public JsonNode parseBody() {
            try {
                return OperatorApi.MAPPER.readTree(body);
            } catch (JacksonException _) {
                return OperatorApi.MAPPER.missingNode();
            }
        }

        /** Returns the type without its namespace, or an empty string for a success. */
        public String getErrorType() {
            return isSuccess() ? "" : parseBody().path("__type").asString("").replaceFirst(".*#", "");
        }

        public String describeError() {
            return parseBody().isMissingNode()
                    ? "HTTP status " + statusCode
                    : getErrorType() + ": " + getErrorMessage();
        }

        private String getErrorMessage() {
            JsonNode json = parseBody();
            return json.path("message").asString(json.path("Message").asString(""));
        }

        /** Returns whether the same request may succeed later or at another node. */
        public boolean isRetryable() {
            return !isSuccess()
                    && (NodeFailures.isNodeFailure(statusCode, getErrorType(), getErrorMessage())
                            || Set.of("ThrottlingException", "TransactionInProgressException")
                                    .contains(getErrorType()));
        }

        public Response requireSuccess() {
            if (!isSuccess()) {
                throw new ErrorResponseException(this);
            }
            return this;
        }
    }

    private final ClusterFile file;
    private final HttpClient http;
    private final Map<String, Optional<byte[]>> signatureByOperation = new ConcurrentHashMap<>();
    /** The index in {@link #selectNodes} at which a call starts, so that a silent node delays only one call. */
    private volatile int firstNodeIndex;

    public AdminClient(ClusterFile file) {
        this.file = file;
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(STATUS_TIMEOUT);
        if (file.caFile() != null) {
            builder.sslContext(createTlsContext(Path.of(file.caFile())));
        }
        http = builder.build();
    }

    /** The connection prefers the nodes of {@code site}, and is valid until this client is closed. */
    public StreamConnection connectToStreams(String site) {
        if (!file.listSites().contains(site)) {
            throw new CommandException("unknown site \"" + site + "\"; expected one of " + file.listSites());
        }
        List<List<URI>> endpointsBySite = file.listSites().stream()
                .sorted(Comparator.comparing(name -> !name.equals(site)))
                .map(name -> file.nodes().stream()
                        .filter(node -> node.site().equals(name))
                        .map(node -> URI.create(node.endpoint()))
                        .toList())
                .toList();
        return new StreamConnection(
                endpointsBySite,
                file.region(),
                StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(file.accessKeyId(), file.secretAccessKey())),
                http);
    }

    public ClusterFile getClusterFile() {
        return file;
    }

    /** Sends an idempotent operation to one node after another, alternating sites, until one gives a final answer. */
    public JsonNode callCluster(String operation, Map<String, ?> request) {
        List<String> failures = new ArrayList<>();
        List<ClusterFile.Node> nodes = selectNodes();
        int startIndex = firstNodeIndex;
        Map<String, String> headers =
                Map.of("amz-sdk-invocation-id", UUID.randomUUID().toString());
        for (int index = startIndex; index < startIndex + nodes.size(); index++) {
            ClusterFile.Node node = nodes.get(index % nodes.size());
            try {
                return callNode(node, operation, request, headers, OPERATION_TIMEOUT);
            } catch (IOException exception) {
                firstNodeIndex = (index + 1) % nodes.size();
                failures.add(node.name() + ": " + describeFailure(exception));
            }
        }
        throw new CommandException("no node answered " + operation + ":\n  " + String.join("\n  ", failures));
    }

    /** Skips the nodes that cannot read the current map.  */
    public ClusterReport fetchCurrentPlacement() {
        return OperatorApi.MAPPER.treeToValue(
                callCluster("DescribeCluster", Map.of("ConsistentRead", true)), ClusterReport.class);
    }

    /** Sends an operation to every node, and returns a description of each node that gave no answer. */
    public List<String> callEveryNode(String operation, Map<String, ?> request) {
        return callEveryNode(node -> callNode(node, operation, request, Map.of(), STATUS_TIMEOUT));
    }

    public interface NodeCall {
        void callNode(ClusterFile.Node node) throws IOException;
    }

    /** Runs {@code call} for several nodes at a time, and returns a description of each node that gave no answer. */
    public List<String> callEveryNode(NodeCall call) {
        return file.nodes().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, node -> {
                    try {
                        call.callNode(node);
                        return Optional.<String>empty();
                    } catch (IOException exception) {
                        return Optional.of(node.name() + ": " + describeFailure(exception));
                    }
                }))
                .flatMap(Optional::stream)
                .toList();
    }

    <T> T fetchReport(ClusterFile.Node node, String operation, Class<T> type) throws IOException {
        try {
            return OperatorApi.MAPPER.treeToValue(callNode(node, operation, Map.of(), Map.of(), STATUS_TIMEOUT), type);
        } catch (JacksonException exception) {
            throw new IOException("its report is of another release: " + exception.getOriginalMessage(), exception);
        }
    }

    public <T> T sendOperation(ClusterFile.Node node, String operation, Map<String, ?> request, Class<T> type)
            throws IOException {
        return OperatorApi.MAPPER.treeToValue(callNode(node, operation, request, Map.of(), OPERATION_TIMEOUT), type);
    }

    public static String describeFailure(Exception exception) {
        return exception instanceof ConnectException ? "connection refused" : String.valueOf(exception.getMessage());
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    /** Throws {@link IOException} if another node may do better, and {@link CommandException} for a refusal. */
    public JsonNode callNode(
            ClusterFile.Node node,
            String operation,
            Map<String, ?> request,
            Map<String, String> headers,
            Duration timeout)
            throws IOException {
        Map<String, Object> members = new LinkedHashMap<>(request);
        findSignature(operation).ifPresent(signature -> members.put("Signature", signature));
        Response response =
                sendRequest(node, operation, OperatorApi.MAPPER.writeValueAsBytes(members), headers, timeout);
        if (response.isRetryable()) {
            throw new IOException(response.describeError());
        }
        JsonNode json = response.parseBody();
        if (json.isMissingNode()) {
            throw new IOException("the response is not JSON");
        }
        response.requireSuccess();
        return json;
    }

    private Optional<byte[]> findSignature(String operation) {
        Path directory = file.directory();
        return directory == null || !SIGNED_OPERATIONS.contains(operation)
                ? Optional.empty()
                : signatureByOperation.computeIfAbsent(
                        operation,
                        _ -> CertificateAuthority.signIfPossible(
                                directory, KeyFence.encodeSignedContent(operation, file.accessKeyId())));
    }

    /** Sends one request to one node. Throws {@link IOException} if no byte of the body arrives for {@code timeout}. */
    public Response sendRequest(ClusterFile.Node node, String operation, byte[] body, Duration timeout)
            throws IOException {
        return sendRequest(node, operation, body, Map.of(), timeout);
    }

    private Response sendRequest(
            ClusterFile.Node node, String operation, byte[] body, Map<String, String> headers, Duration timeout)
            throws IOException {
        URI uri = URI.create(node.endpoint() + "/");
        // The client omits a default port from the Host header.
        String host =
                uri.getPort() == ("https".equals(uri.getScheme()) ? 443 : 80) ? uri.getHost() : uri.getAuthority();
        String target = SignatureHeaders.formatTarget(operation);

        RequestSigner.Signature signature = new RequestSigner(file.accessKeyId(), file.secretAccessKey(), file.region())
                .sign(host, target, body, 0, body.length, System.currentTimeMillis());
        HttpRequest.Builder builder = HttpRequest.newBuilder(uri);
        headers.forEach(builder::header);
        HttpRequest signed = builder.header("content-type", SignatureHeaders.JSON_CONTENT_TYPE)
                .header("x-amz-date", signature.timestamp().toString())
                .header("x-amz-target", target)
                .header("authorization", signature.authorization().toString())
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        // The timeout of an HttpRequest would end at the response's headers.
        var buffer = new ResponseBuffer();
        var pendingResponse = http.sendAsync(
                signed, HttpResponse.BodyHandlers.ofByteArrayConsumer(chunk -> chunk.ifPresent(buffer::addChunk)));
        try {
            HttpResponse<Void> response = buffer.awaitResponse(pendingResponse, timeout);
            return new Response(response.statusCode(), buffer.takeBody());
        } catch (TimeoutException _) {
            throw new HttpTimeoutException("request timed out");
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception.getCause());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted", exception);
        } finally {
            // Closes the connection of an incomplete response.
            pendingResponse.cancel(true);
        }
    }

    private List<ClusterFile.Node> selectNodes() {
        List<ClusterFile.Node> selected = new ArrayList<>();
        for (int index = 0; index < MAX_TRIED_NODES / 3; index++) {
            for (String site : file.listSites()) {
                file.nodes().stream()
                        .filter(node -> node.site().equals(site))
                        .skip(index)
                        .findFirst()
                        .ifPresent(selected::add);
            }
        }
        return selected;
    }

    static SSLContext createTlsContext(Path caFile) {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                authorities.setCertificateEntry("ca-" + authorities.size(), certificate);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException exception) {
            throw new CommandException("cannot load ca_file=" + caFile + ": " + exception, exception);
        }
    }
}
