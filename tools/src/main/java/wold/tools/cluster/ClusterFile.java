package wold.tools.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The contents of {@code cluster.json}: what a client needs to reach a cluster.
 *
 * @param caFile the authority of the nodes' certificates, or null without TLS; {@link #read} makes it absolute
 * @param profile the injected delays of a local cluster, or null on real machines
 * @param removedNodes the names of former nodes, so that no name or id is used twice
 * @param directory from which {@link #read} has read the file, and which may have the key of the cluster's authority
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record ClusterFile(
        String accessKeyId,
        String secretAccessKey,
        String region,
        @Nullable String caFile,
        @Nullable String profile,
        List<Node> nodes,
        List<String> removedNodes,
        @JsonIgnore @Nullable Path directory) {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    /**
     * One entry of {@code nodes}.
     *
     * @param pid that of the latest start, and null for a node that runs on another machine
     * @param basePort the base port of a deployed host, or null until one of that host's nodes is removed
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Node(
            int id,
            String name,
            String site,
            String endpoint,
            @Nullable Long pid,
            @Nullable String dataDirectory,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean gatewayOnly,
            @Nullable Integer basePort) {
        public Node {
            checkPresent(name, "name");
            checkPresent(site, "site");
            checkPresent(endpoint, "endpoint");
        }

        public Node(
                int id,
                String name,
                String site,
                String endpoint,
                @Nullable Long pid,
                @Nullable String dataDirectory,
                boolean gatewayOnly) {
            this(id, name, site, endpoint, pid, dataDirectory, gatewayOnly, null);
        }

        Node withBasePort(int newBasePort) {
            return new Node(id, name, site, endpoint, pid, dataDirectory, gatewayOnly, newBasePort);
        }

        Node withPid(long newPid) {
            return new Node(id, name, site, endpoint, newPid, dataDirectory, gatewayOnly, basePort);
        }
    }

    public ClusterFile {
        checkPresent(accessKeyId, "access_key_id");
        checkPresent(secretAccessKey, "secret_access_key");
        checkPresent(region, "region");
        checkPresent(nodes, "nodes");
        removedNodes = removedNodes == null ? List.of() : removedNodes;
    }

    public ClusterFile(
            String accessKeyId,
            String secretAccessKey,
            String region,
            @Nullable String caFile,
            @Nullable String profile,
            List<Node> nodes,
            List<String> removedNodes) {
        this(accessKeyId, secretAccessKey, region, caFile, profile, nodes, removedNodes, null);
    }

    public static ClusterFile read(Path file) {
        ClusterFile stored = readVerbatim(file);
        String caFile = stored.caFile == null
                ? null
                : file.toAbsolutePath().resolveSibling(stored.caFile).toString();
        return new ClusterFile(
                stored.accessKeyId,
                stored.secretAccessKey,
                stored.region,
                caFile,
                stored.profile,
                stored.nodes,
                stored.removedNodes,
                file.toAbsolutePath().getParent());
    }

    static ClusterFile readVerbatim(Path file) {
        try {
            ClusterFile stored = MAPPER.readValue(file, ClusterFile.class);
            if (stored == null) {
                throw new CommandException("cannot read cluster file " + file + ": expected a JSON object, got null");
            }
            return stored;
        } catch (JacksonException exception) {
            // Jackson's own message can quote the secret.
            String problem = switch (exception.getCause()) {
                case null -> describeJsonError(exception);
                case IllegalArgumentException missingKey -> missingKey.getMessage();
                case Throwable cause -> cause.getClass().getSimpleName();
            };
            throw new CommandException("cannot read cluster file " + file + ": " + problem, exception);
        }
    }

    private static String describeJsonError(JacksonException exception) {
        String location = "line " + Math.max(1, exception.getLocation().getLineNr()) + ": ";
        if (exception instanceof StreamReadException) {
            return location + "invalid JSON at column "
                    + exception.getLocation().getColumnNr()
                    + "; comments, trailing commas and duplicate keys are not allowed";
        }
        return location
                + (exception.getPath().isEmpty()
                        ? "expected one JSON object"
                        : "a value of \"" + exception.getPath().getFirst().getPropertyName() + "\" has the wrong type");
    }

    public Node getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("unknown node \"" + name + "\"; expected one of "
                        + nodes.stream().map(Node::name).toList()));
    }

    public List<String> listSites() {
        return nodes.stream().map(Node::site).distinct().toList();
    }

    void write(Path file) {
        PrivateFiles.writeText(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    int computeNextNodeId() {
        return nodes.size() + removedNodes.size() + 1;
    }

    /** Returns the site's name followed by the lowest unused number. */
    String computeNextNodeName(String site) {
        var usedNames = Stream.concat(nodes.stream().map(Node::name), removedNodes.stream())
                .collect(Collectors.toSet());
        int index = 0;
        while (usedNames.contains(site + index)) {
            index++;
        }
        return site + index;
    }

    ClusterFile withNodes(List<Node> newNodes) {
        return new ClusterFile(
                accessKeyId, secretAccessKey, region, caFile, profile, newNodes, removedNodes, directory);
    }

    ClusterFile withNode(Node added) {
        return withNodes(Stream.concat(nodes.stream(), Stream.of(added)).toList());
    }

    ClusterFile withoutNode(String name) {
        List<Node> updatedNodes = profile == null ? Deployment.recordBasePort(this, name) : nodes;
        return new ClusterFile(
                accessKeyId,
                secretAccessKey,
                region,
                caFile,
                profile,
                updatedNodes.stream().filter(node -> !node.name().equals(name)).toList(),
                Stream.concat(removedNodes.stream(), Stream.of(name)).distinct().toList(),
                directory);
    }

    @Override
    public String toString() {
        return "ClusterFile[accessKeyId=" + accessKeyId + ", nodes=" + nodes + "]";
    }

    private static void checkPresent(@Nullable Object value, String key) {
        if (value == null) {
            throw new IllegalArgumentException("\"" + key + "\" is missing");
        }
    }
}
