package wold.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import wold.runtime.Versions;

class MainTest {
    @Test
    void printsReleaseAndClusterVersions() {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);

        Main.createCommandLine().setOut(writer).setErr(writer).execute("--version");

        assertThat(output.toString())
                .contains(
                        Versions.RELEASE,
                        Versions.SUPPORTED.toString(),
                        "data from version " + Versions.MIN_DATA_FORMAT);
    }

    @Test
    void changelogHasThisReleaseAndLinksToTheUpgradeProcedure() {
        assertThat(Path.of("../CHANGELOG.md"))
                .content()
                .contains("## " + Versions.RELEASE, "docs/operators/upgrades.md#upgrading-from-an-earlier-release");
        assertThat(Path.of("../docs/operators/upgrades.md"))
                .content()
                .contains("# Upgrading from an earlier release\n");
    }
}
