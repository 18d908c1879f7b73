package wold.tools.command;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.status.StatusPage;

@Command(name = "status-page", description = "Serve a read-only page about the cluster on this machine until Ctrl-C.")
public final class StatusPageCommand implements Callable<Void> {
    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Option(names = "--port", paramLabel = "PORT", description = "A loopback port. Default: any free one.")
    int port;

    @Override
    public Void call() throws InterruptedException {
        try (StatusPage page = new StatusPage(cluster.path, port)) {
            System.out.println("Open " + page.getUrl());
            while (true) {
                Thread.sleep(StatusPage.SAMPLE_INTERVAL);
                page.takeSample();
            }
        }
    }
}
