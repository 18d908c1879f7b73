import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Checks that between two backups each member's balance changed by exactly the sum of the member's new event rows. */
public class Reconcile {
    private static final JsonMapper JSON = JsonMapper.shared();

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 2) {
            System.err.println("usage: ./wold java examples/java/Reconcile.java EARLIER_BACKUP LATER_BACKUP");
            System.exit(2);
        }
        Map<String, BigDecimal> earlier = computeOpeningBalances(Path.of(arguments[0]));
        Map<String, BigDecimal> later = computeOpeningBalances(Path.of(arguments[1]));
        int mismatchCount = 0;
        for (String member : earlier.keySet()) {
            BigDecimal difference = later.getOrDefault(member, BigDecimal.ZERO).subtract(earlier.get(member));
            if (difference.signum() != 0) {
                System.out.println(member + ": the balance differs from its event rows by " + difference);
                mismatchCount++;
            }
        }
        System.out.println(earlier.size() + " accounts, " + mismatchCount + " mismatches");
        System.exit(mismatchCount == 0 ? 0 : 1);
    }

    /** Returns each member's balance minus the amounts of all the member's events. */
    private static Map<String, BigDecimal> computeOpeningBalances(Path backup) throws IOException {
        Map<String, BigDecimal> balances = new HashMap<>();
        readTable(backup, "accounts", item -> addAmount(balances, item, getNumber(item, "balance")));
        readTable(backup, "events", item -> addAmount(balances, item, getNumber(item, "amount").negate()));
        return balances;
    }

    private static void readTable(Path backup, String table, Consumer<JsonNode> onItem) throws IOException {
        for (String line : Files.readAllLines(backup.resolve("AWSDynamoDB", table, "manifest-files.json"))) {
            Path dataFile = backup.resolve(JSON.readTree(line).get("dataFileS3Key").asString());
            try (var input = new GZIPInputStream(Files.newInputStream(dataFile))) {
                JSON.readerFor(JsonNode.class)
                        .<JsonNode>readValues(input)
                        .forEachRemaining(json -> onItem.accept(json.get("Item")));
            }
        }
    }

    private static void addAmount(Map<String, BigDecimal> balances, JsonNode item, BigDecimal amount) {
        balances.merge(item.get("member_id").toString(), amount, BigDecimal::add);
    }

    private static BigDecimal getNumber(JsonNode item, String name) {
        return new BigDecimal(item.get(name).get("N").asString());
    }
}
