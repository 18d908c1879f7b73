package wold;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** From the top. A package imports only from the rows below its own. */
    private static final List<List<String>> ROWS = List.of(
            List.of("node"),
            List.of("gateway"),
            List.of("placement"),
            List.of("catalog"),
            List.of("metadata"),
            List.of("transaction"),
            List.of("ledger"),
            List.of("expression", "load", "routing", "raft", "storage", "trace", "transport"),
            List.of("item"),
            List.of("runtime"),
            List.of("crypto", "time"),
            List.of("codec"));

    /** Denotes the parent package in a list of sub-packages. */
    private static final String ROOT = "";

    /** The classes that the simulator runs: these packages, and these classes of {@code wold.node}. */
    private static final String SANS_IO_NAMES =
            "wold\\.(placement|catalog|metadata|transaction|ledger|expression|load|routing|raft|storage"
                    + "|trace|transport|item|runtime|crypto|time|codec)\\..*|wold\\.node\\.Node(Loop|Identity|Settings|Environment|Status)?(\\$.*)?";

    /** The production implementations of the interfaces in {@code wold.runtime}. */
    private static final String ADAPTER_NAMES =
            "wold\\.storage\\.(FileStorage|file\\.).*|wold\\.transport\\.netty\\..*";

    private static final String IO_CLASS_NAMES =
            "(io\\.netty|org\\.rocksdb|java\\.net|java\\.nio\\.(file|channels))\\..*"
                    + "|java\\.lang\\.Thread|java\\.security\\.SecureRandom|java\\.util\\.(Timer|IdentityHashMap)"
                    + "|java\\.util\\.concurrent\\.(Executors|ThreadLocalRandom|ForkJoinPool|locks\\.LockSupport)";

    private static final Set<String> NONDETERMINISTIC_METHODS = Set.of(
            "java.lang.System.nanoTime()",
            "java.lang.System.currentTimeMillis()",
            "java.lang.Math.random()",
            "java.time.Instant.now()",
            "java.util.UUID.randomUUID()");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("wold");

    @Test
    void everyClassBelongsToRow() {
        classes().should().resideInAnyPackage(listPackages(ROWS)).check(CLASSES);
    }

    @Test
    void packagesImportOnlyFromRowsBelow() {
        for (int rowIndex = 0; rowIndex < ROWS.size(); rowIndex++) {
            String[] notBelow = listPackages(ROWS.subList(0, rowIndex + 1));
            for (String ownPackage : listPackages(List.of(ROWS.get(rowIndex)))) {
                noClasses()
                        .that()
                        .resideInAPackage(ownPackage)
                        .should()
                        .dependOnClassesThat(JavaClass.Predicates.resideInAnyPackage(notBelow)
                                .and(JavaClass.Predicates.resideOutsideOfPackage(ownPackage)))
                        .check(CLASSES);
            }
        }
    }

    /** The roles reach those above them only through the transitions of {@code RaftGroup}. */
    @Test
    void raftPackagesImportOnlyFromThoseBelow() {
        checkPackageOrder(
                "wold.raft",
                List.of("election", "recovery", "membership", "replication", "leadership", "log"),
                Set.of("Recovery", "Follower", "Leader"));
        noClasses()
                .that()
                .resideInAPackage("wold.raft.log")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("wold.raft")
                .check(CLASSES);
    }

    @Test
    void onlyRaftGroupAssignsItsFields() {
        fields().that()
                .areDeclaredIn("wold.raft.RaftGroup")
                .and()
                .areNotFinal()
                .should()
                .bePrivate()
                .check(CLASSES);
    }

    @Test
    void sansIoClassesUseNoThreadsSystemClocksOrSockets() {
        noClasses()
                .that()
                .haveNameMatching(SANS_IO_NAMES)
                .and()
                .haveNameNotMatching(ADAPTER_NAMES)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(IO_CLASS_NAMES + "|" + ADAPTER_NAMES)
                .orShould()
                .callMethodWhere(DescribedPredicate.describe(
                        "the target is a system clock or a random source",
                        (JavaMethodCall call) -> NONDETERMINISTIC_METHODS.contains(
                                call.getTarget().getFullName())))
                .check(CLASSES);
    }

    /** The one exception is {@code ShardLeader}, which holds each role's state of a shard to save cache misses. */
    @Test
    void transactionPackagesImportOnlyFromThoseBelow() {
        checkPackageOrder(
                "wold.transaction",
                List.of(
                        ROOT,
                        "split",
                        "stream",
                        "backup",
                        "read",
                        "index",
                        "coordinator",
                        "participant",
                        "replica",
                        "client",
                        "loop",
                        "contention",
                        "changelog",
                        "packing",
                        "protocol",
                        "support"),
                Set.of("ShardLeader"));
    }

    @Test
    void storagePackagesImportOnlyFromThoseBelow() {
        checkPackageOrder(
                "wold.storage",
                List.of(ROOT, "file", "checkpoint", "cache", "buffer", "wal", "engine", "environment", "format"),
                Set.of());
    }

    @Test
    void placementPackagesImportOnlyFromThoseBelow() {
        checkPackageOrder("wold.placement", List.of(ROOT, "controller", "health"), Set.of());
    }

    @Test
    void onlyVoterAppendsVotes() {
        noClasses()
                .that()
                .doNotHaveSimpleName("Voter")
                .should()
                .callMethodWhere(DescribedPredicate.describe(
                        "the target appends a vote",
                        (JavaMethodCall call) -> call.getName().equals("appendYesVote")))
                .check(CLASSES);
    }

    /**
     * Checks that {@code subPackages} lists every sub-package of {@code parent}, and that no class outside {@code
     * exemptClassNames} depends on a package that precedes its own in the list.
     */
    private static void checkPackageOrder(String parent, List<String> subPackages, Set<String> exemptClassNames) {
        String[] packages = subPackages.stream()
                .map(name -> name.equals(ROOT) ? parent : parent + "." + name)
                .toArray(String[]::new);
        classes()
                .that()
                .resideInAPackage(parent + "..")
                .and()
                .resideOutsideOfPackage(parent)
                .should()
                .resideInAnyPackage(packages)
                .check(CLASSES);
        for (int index = 1; index < packages.length; index++) {
            noClasses()
                    .that()
                    .resideInAPackage(packages[index])
                    .and(DescribedPredicate.describe(
                            "are not exempt", (JavaClass type) -> !exemptClassNames.contains(type.getSimpleName())))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(Arrays.copyOf(packages, index))
                    .check(CLASSES);
        }
    }

    private static String[] listPackages(List<List<String>> rows) {
        return rows.stream()
                .flatMap(List::stream)
                .map(name -> "wold." + name + "..")
                .toArray(String[]::new);
    }
}
