package wold.raft;

import java.util.List;
import wold.raft.recovery.QuorumPin;

/** Prints, for each design and fault sequence, the simulated time from the last step until a commit. */
final class OutageCosts {
    private OutageCosts() {}

    public static void main(String[] arguments) {
        for (String sequence : List.of(
                "kill 1,run 60000,reboot 2,run 5000,start 2",
                "kill 1,run 3000,stop 2,reboot 2,run 5000,start 2",
                "kill 1,run 3000,reboot 2,run 5000,start 2",
                "stop 2,reboot 2,run 3000,kill 1,run 3000,start 2",
                "stop 2",
                "stop 2,run 3000,kill 3,start 2",
                "kill 1,run 3000,stop 2,run 1000,start 1",
                "kill 1,run 20000,kill 3,run 1000,start 1",
                "kill 1,run 60000,kill 3,run 1000,start 1",
                "kill 1,run 60000,start 1,run 100,kill 3",
                "kill 1,run 60000,start 1,run 200,kill 3",
                "kill 1,run 60000,start 1,run 500,kill 3",
                "kill 1,run 60000,start 1,run 1000,kill 3",
                "kill 1,run 60000,start 1,run 3000,kill 3")) {
            System.out.printf("%-55s", sequence);
            for (String design : List.of("none", "pin", "shutdown", "removal")) {
                QuorumPin.design = design;
                System.out.printf(" %s=%-6s", design, measureSequence(sequence));
            }
            System.out.println();
        }
    }

    private static String measureSequence(String sequence) {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
        for (String step : sequence.split(",", -1)) {
            String[] words = step.split(" ", -1);
            int value = Integer.parseInt(words[1]);
            switch (words[0]) {
                case "kill" -> cluster.getNode(value).crash();
                case "reboot" -> cluster.getNode(value).replaceDisk(cluster.getNode(value).disk);
                case "start" -> cluster.getNode(value).start();
                case "stop" -> {
                    RaftHost host = cluster.getNode(value).host;
                    host.beginShutdown();
                    cluster.runUntil(16_000, () -> host.getLeaderCount() == 0 && host.pinQuorumsForShutdown() == 0);
                    cluster.getNode(value).crash();
                }
                default -> runUnderLoad(cluster, value);
            }
        }
        long lastIndex = cluster.getHistory(0).maxCommittedIndex + 5;
        for (int millis = 0; millis < 60_000; millis += 20) {
            if (cluster.getHistory(0).maxCommittedIndex > lastIndex) {
                return Integer.toString(millis);
            }
            runUnderLoad(cluster, 20);
        }
        return "waits";
    }

    private static void runUnderLoad(TestCluster cluster, int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis += 20) {
            TestNode leader = cluster.findLeader(0);
            if (leader != null && leader.stateMachines.get(0).replica.isAcceptingWork()) {
                cluster.appendCommands(1, 10_000);
            }
            cluster.runFor(20);
        }
    }
}
