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
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    /** From the top. A package imports only from the rows below its own. */
    private static final List<List<String>> ROWS = List.of(
            List.of("node"),
            List.of("gateway"),
            List.of("placement"),
            List.of("transaction"),
            List.of("ledger"),
            List.of("expression", "load", "routing", "raft", "storage", "transport"),
            List.of("item"),
            List.of("runtime"));

    /** The classes that the simulator runs: these packages, and these classes of {@code wold.node}. */
    private static final String SANS_IO_NAMES =
            "wold\\.(placement|transaction|ledger|expression|load|routing|raft|storage"
                    + "|transport|item|runtime)\\..*|wold\\.node\\.Node(Loop|Identity|Settings|Environment|Status)?(\\$.*)?";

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
        List<String> packages =
                List.of("wold.raft.election", "wold.raft.membership", "wold.raft.replication", "wold.raft.log");
        for (int index = 1; index < packages.size(); index++) {
            noClasses()
                    .that()
                    .resideInAPackage(packages.get(index))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packages.subList(0, index).toArray(String[]::new))
                    .check(CLASSES);
        }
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
        List<String> packages = Stream.of(
                        "",
                        ".snapshot",
                        ".read",
                        ".coordinator",
                        ".participant",
                        ".replica",
                        ".client",
                        ".loop",
                        ".contention",
                        ".protocol",
                        ".support")
                .map(suffix -> "wold.transaction" + suffix)
                .toList();
        classes()
                .that()
                .resideInAPackage("wold.transaction..")
                .should()
                .resideInAnyPackage(packages.toArray(String[]::new))
                .check(CLASSES);
        for (int index = 1; index < packages.size(); index++) {
            noClasses()
                    .that()
                    .resideInAPackage(packages.get(index))
                    .and()
                    .doNotHaveSimpleName("ShardLeader")
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packages.subList(0, index).toArray(String[]::new))
                    .check(CLASSES);
        }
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

    private static String[] listPackages(List<List<String>> rows) {
        return rows.stream()
                .flatMap(List::stream)
                .map(name -> "wold." + name + "..")
                .toArray(String[]::new);
    }
}
