package wold.node.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.routing.Member;

/**
 * The first line of the runner's standard input, as JSON. The runner exits once that input ends.
 *
 * @param configDirectory that of {@code cluster.toml}
 * @param nodes the runner's own, and then the others of its site
 * @param isOneMachine whether all nodes share {@code configDirectory}
 */
public record RunnerStart(
        String clusterId,
        String region,
        String accessKeyId,
        String secretAccessKey,
        @Nullable String caFile,
        String configDirectory,
        List<Member> nodes,
        boolean isOneMachine) {
    @Override
    public String toString() {
        return "RunnerStart[accessKeyId=" + accessKeyId + "]";
    }
}
