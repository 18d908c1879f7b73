package wold.simulation.index;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;
import static wold.simulation.index.MemberTable.formatAction;
import static wold.simulation.index.MemberTable.formatKey;
import static wold.simulation.index.MemberTable.formatPut;
import static wold.simulation.index.MemberTable.formatTransaction;
import static wold.simulation.index.MemberTable.formatUpdate;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;

class UniqueIndexTest {
    private static final String VIOLATION = "UniqueIndexViolationException";

    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);
    private final SimulatedApi api = table.api;

    @BeforeEach
    void createTable() {
        table.createWithIndex(true);
        table.putMember("a", "x");
    }

    @Test
    void refusesADuplicateOnEachPlainPath() {
        assertThat(table.sendRequest("PutItem", formatPut("b", "x")).toString()).contains(VIOLATION, "by-email");
        assertThat(getErrorType(table.sendRequest("UpdateItem", formatUpdate("b", "email", "x"))))
                .isEqualTo(VIOLATION);
        assertThat(getErrorType(api.sendRequest(
                        "BatchWriteItem",
                        "{'RequestItems':{'members':[{'PutRequest':{%s}}]}}".formatted(formatPut("b", "x")))))
                .isEqualTo(VIOLATION);
        assertThat(table.readItems("Scan", "")).hasSize(1);

        table.sendSuccessfulRequest("UpdateItem", formatUpdate("a", "tier", "gold"));
        table.sendSuccessfulRequest("DeleteItem", formatKey("a"));
        table.putMember("b", "x");
        assertThat(table.queryKeys("x")).containsExactly("b");
    }

    @Test
    void cancelsATransactionWithAReasonForTheDuplicatesAction() {
        assertThat(listReasons(formatPut("b", "y"), formatPut("c", "x")))
                .containsExactly("None", "UniqueIndexViolation");
        assertThat(listReasons(formatPut("b", "y"), formatPut("c", "y")))
                .containsExactly("None", "UniqueIndexViolation");
        assertThat(listReasons(formatPut("a", "x"), formatPut("c", "x")))
                .containsExactly("None", "UniqueIndexViolation");
        assertThat(listReasons(formatPut("a", "x").replace("}}", "},'tier':{'S':'gold'}}"), formatPut("c", "x")))
                .containsExactly("None", "UniqueIndexViolation");
        assertThat(listReasons(formatPut("c", "x"), formatPut("a", "x").replace("}}", "},'tier':{'S':'gold'}}")))
                .containsExactly("UniqueIndexViolation", "None");

        assertThat(table.readItems("Scan", "")).hasSize(1);
        table.assertIndexMatchesTable();
    }

    @Test
    void swapsTwoKeysInOneTransaction() {
        table.putMember("b", "y");
        assertThat(listReasons(formatPut("a", "y"), formatPut("b", "x"))).isEmpty();

        assertThat(table.queryKeys("x")).containsExactly("b");
        assertThat(table.queryKeys("y")).containsExactly("a");
    }

    @Test
    void grantsAContendedKeyToOneItem() {
        var responses = IntStream.range(0, 10)
                .mapToObj(index -> table.startRequest("PutItem", formatPut("member-" + index, "y")))
                .toList();
        scenario.scheduler.runFor(2 * SECOND);

        assertThat(responses)
                .map(response -> getErrorType(response.getNow(null)))
                .containsOnlyOnce("")
                .isSubsetOf("", VIOLATION, "TransactionConflictException");
        assertThat(table.readItems("Scan", "")).hasSize(2);
        table.assertIndexMatchesTable();
    }

    @Test
    void replaysAViolationAfterTheKeyHasBecomeFree() {
        api.invocationId = "call";
        assertThat(getErrorType(table.sendRequest("PutItem", formatPut("b", "x"))))
                .isEqualTo(VIOLATION);
        table.sendSuccessfulRequest("DeleteItem", formatKey("a"));

        assertThat(getErrorType(table.sendRequest("PutItem", formatPut("b", "x"))))
                .isEqualTo(VIOLATION);
    }

    private List<String> listReasons(String firstPut, String secondPut) {
        return api.sendRequest(
                        "TransactWriteItems",
                        formatTransaction(formatAction("Put", firstPut), formatAction("Put", secondPut)))
                .path("CancellationReasons")
                .findValuesAsString("Code");
    }
}
