package wold.tools.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import wold.tools.cluster.ClusterCertificates;
import wold.tools.cluster.ClusterDirectory;
import wold.tools.cluster.LocalCluster;

@Command(name = "certificate", description = "Issue and renew TLS certificates with the cluster's authority.")
public final class CertificateCommand {
    @Command(name = "renew", description = "Replace the key and certificate of every host and proxy in DIR.")
    void renewCertificates(@Mixin ClusterCommand.DirectoryOption directory) {
        ClusterDirectory cluster = new ClusterDirectory(directory.path);
        ClusterCertificates.Renewal renewal = new ClusterCertificates(cluster).renewCertificates();
        System.out.println(
                "Renewed " + renewal.certificateCount() + " certificates. Nodes reload them without a restart.");
        if (!LocalCluster.isLocal(cluster)) {
            System.out.println("Copy " + cluster.getPath() + "/hosts/HOST/*.pem to each host.");
        }
        if (renewal.authorityExtended()) {
            System.out.println("Extended the authority. Give clients the new " + cluster.getPath()
                    + "/ca.pem before their copy expires.");
        }
    }

    @Command(
            name = "issue-proxy",
            description = "Issue a server certificate for a load balancer. Nodes refuse it as a peer.")
    void issueProxyCertificate(
            @Mixin ClusterCommand.DirectoryOption directory,
            @Parameters(paramLabel = "HOST", description = "The name or address that clients connect to.")
                    String host) {
        System.out.println(
                "Wrote " + new ClusterCertificates(new ClusterDirectory(directory.path)).issueProxyCertificate(host));
    }
}
