package wold.tools.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import wold.routing.Member;
import wold.transport.netty.HostAndPort;

/**
 * Generates the files of a cluster on real machines: one directory per host under {@code hosts}, to be copied to that
 * host. On an existing cluster directory it adds the hosts that are new.
 *
 * @param dataDirectory on each host, the parent of the nodes' data directories
 */
public record Deployment(
        ClusterDirectory directory, int basePort, int shardCount, int replicaCount, String dataDirectory) {
    private static final int MAX_NODES_PER_HOST = 64;

    /** The last {@code gatewayCount} of the nodes hold no shards. */
    private record Host(String name, String site, int nodeCount, int gatewayCount) {}

    /** Returns the nodes that were added. */
    public List<ClusterFile.Node> generateFiles(Path hostsFile) {
        if (LocalCluster.isLocal(directory)) {
            throw new CommandException(directory.getPath() + " holds a local cluster; choose another directory");
        }
        List<Host> hosts = readHosts(hostsFile);
        ClusterFile before = directory.exists()
                ? ClusterFile.readVerbatim(directory.getClusterFilePath())
                : ClusterDirectory.createClusterFile(CertificateAuthority.CA_FILE, null);
        ClusterFile after = before;
        List<Host> newHosts = hosts.stream()
                .filter(host -> !directory.exists() || !Files.exists(getHostDirectory(host)))
                .toList();
        for (Host host : newHosts) {
            if (!before.nodes().isEmpty() && !before.listSites().contains(host.site())) {
                throw new CommandException("host " + host.name() + " has site \"" + host.site() + "\", expected one of "
                        + before.listSites());
            }
            for (int i = 0; i < host.nodeCount(); i++) {
                String name = after.computeNextNodeName(host.site());
                String endpoint = ClusterDirectory.formatEndpoint(after, host.name(), basePort + 2 * i);
                after = after.withNode(new ClusterFile.Node(
                        after.computeNextNodeId(),
                        name,
                        host.site(),
                        endpoint,
                        null,
                        dataDirectory + "/" + name,
                        i >= host.nodeCount() - host.gatewayCount()));
            }
        }
        List<ClusterFile.Node> added =
                after.nodes().subList(before.nodes().size(), after.nodes().size());
        added.forEach(ClusterDirectory::createMember);
        if (!directory.exists()) {
            directory.createConfig(after, shardCount, replicaCount, NetworkProfile.NONE, null);
        }
        Map<Host, List<ClusterFile.Node>> nodesByHost = new HashMap<>();
        int nodeIndex = 0;
        for (Host host : newHosts) {
            nodesByHost.put(host, added.subList(nodeIndex, nodeIndex + host.nodeCount()));
            nodeIndex += host.nodeCount();
        }
        List<Member> seeds = ClusterDirectory.selectSeeds(before);
        nodesByHost.entrySet().parallelStream()
                .forEach(entry -> writeHostFiles(entry.getKey(), entry.getValue(), seeds));
        after.write(directory.getClusterFilePath());
        return added;
    }

    private void writeHostFiles(Host host, List<ClusterFile.Node> nodes, List<Member> seeds) {
        Path hostDirectory = getHostDirectory(host);
        CertificateAuthority.issueCertificate(directory.getPath(), host.name(), hostDirectory);
        for (String name : List.of(ClusterDirectory.CONFIG_FILE, ClusterDirectory.FOUNDERS_FILE)) {
            // Copies of the founders would make the output grow with the square of the cluster.
            PrivateFiles.createLink(
                    hostDirectory.resolve(name), directory.getPath().resolve(name));
        }
        for (ClusterFile.Node node : nodes) {
            Map<String, Object> settings = Map.of(
                    "cluster_file",
                    ClusterDirectory.CONFIG_FILE,
                    "data_directory",
                    dataDirectory + "/" + node.name(),
                    "nodes_per_machine",
                    host.nodeCount());
            PrivateFiles.writeText(
                    hostDirectory.resolve(node.name() + ".toml"),
                    ConfigFiles.formatNode(ClusterDirectory.createMember(node), settings, seeds, true));
        }
    }

    private Path getHostDirectory(Host host) {
        return directory.getPath().resolve("hosts").resolve(host.name());
    }

    private static List<Host> readHosts(Path file) {
        List<String> lines =
                PrivateFiles.readText(file).replaceFirst("^\uFEFF", "").lines().toList();
        List<Host> hosts = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).replaceFirst("#.*", "").strip();
            try {
                if (!line.isEmpty()) {
                    hosts.add(parseHost(line));
                    if (!names.add(hosts.getLast().name())) {
                        throw new IllegalArgumentException(
                                "host " + hosts.getLast().name() + " is listed twice");
                    }
                }
            } catch (IllegalArgumentException exception) {
                throw new CommandException(file + ":" + (i + 1) + ": " + exception.getMessage(), exception);
            }
        }
        return hosts;
    }

    private static Host parseHost(String line) {
        String[] fields = line.split("\\h+", -1);
        if (!line.matches("\\H+\\h+\\H+(\\h+[0-9]{1,4}){0,2}")) {
            throw new IllegalArgumentException("expected HOST SITE [NODES [GATEWAYS]], got \"" + line + "\"");
        }
        int nodeCount = fields.length >= 3 ? Integer.parseInt(fields[2]) : 1;
        if (nodeCount < 1 || nodeCount > MAX_NODES_PER_HOST) {
            throw new IllegalArgumentException("node count is " + nodeCount + ", expected 1 to " + MAX_NODES_PER_HOST);
        }
        int gatewayCount = fields.length == 4 ? Integer.parseInt(fields[3]) : 0;
        if (gatewayCount > nodeCount) {
            throw new IllegalArgumentException("gateway count is " + gatewayCount + ", expected 0 to " + nodeCount);
        }
        try {
            return new Host(
                    HostAndPort.parse(new HostAndPort(fields[0], 1).toString()).host(),
                    fields[1],
                    nodeCount,
                    gatewayCount);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("\"" + fields[0] + "\" is not a host name or IP address", exception);
        }
    }
}
