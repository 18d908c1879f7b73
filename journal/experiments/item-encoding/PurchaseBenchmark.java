import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.expression.Evaluation;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.expression.WriteEvaluator;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

/** Prints the thread CPU time and allocation of binding and evaluating the four actions of a purchase. */
public final class PurchaseBenchmark {
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final String MEMBER = "member-0004817263";
    private static final String MERCHANT = "merchant-0048213";
    private static final long NOW = 1799213811482L;
    private static final WriteEvaluator EVALUATOR = new WriteEvaluator();
    private static long checksum;

    /** Expression text is kept as characters, so each bind pays for new strings and their hashes, as a request does. */
    record Request(KeySchema schema, WriteAction action, char[] condition, char[] update, byte[] stored) {
        byte[] compileProgram(ExpressionCompiler compiler) {
            action.setCondition(condition.length == 0 ? null : new String(condition));
            return compiler.compileWrite(schema, action.setUpdate(update.length == 0 ? null : new String(update)));
        }
    }

    public static void main(String[] arguments) {
        ExpressionCompiler compiler = new ExpressionCompiler();
        byte[] memberKey = Items.encode(Map.of("member_id", MEMBER));
        byte[] merchantKey = Items.encode(Map.of("merchant_id", MERCHANT));
        KeySchema accounts = createSchema("member_id", null);
        KeySchema merchants = createSchema("merchant_id", null);
        Request[] requests = {
            new Request(accounts,
                    WriteAction.createUpdate(memberKey).setNames(Items.encode(Map.of("#balance", "balance")))
                            .setValues(Items.encode(Map.of(":amount", 1250, ":now", NOW))),
                    "#balance >= :amount".toCharArray(),
                    "SET #balance = #balance - :amount, updated_at = :now".toCharArray(),
                    Items.encode(Map.of("member_id", MEMBER, "balance", 987_654, "tier", "gold", "updated_at", NOW,
                            "profile", new byte[60]))),
            new Request(createSchema("member_id", "event_id"),
                    WriteAction.createPut(Items.encode(Map.of("member_id", MEMBER, "amount", -1250, "created_at", NOW,
                            "event_id", "7c9e6679-7425-40de-944b-e07fc1f90ae7", "merchant_id", MERCHANT,
                            "detail", new byte[40]))),
                    "attribute_not_exists(event_id)".toCharArray(), new char[0], null),
            new Request(merchants,
                    WriteAction.createUpdate(merchantKey).setValues(Items.encode(Map.of(":one", 1, ":amount", 1250))),
                    new char[0], "ADD purchase_count :one, points_total :amount".toCharArray(),
                    Items.encode(Map.of("merchant_id", MERCHANT, "purchase_count", 4711, "points_total", 5_888_750))),
            new Request(merchants,
                    WriteAction.createConditionCheck(merchantKey).setNames(Items.encode(Map.of("#status", "status")))
                            .setValues(Items.encode(Map.of(":active", "active"))),
                    "#status = :active".toCharArray(), new char[0],
                    Items.encode(Map.of("merchant_id", MERCHANT, "status", "active", "name", "Merchant 48213")))
        };
        byte[][] programs = Arrays.stream(requests).map(request -> request.compileProgram(compiler)).toArray(byte[][]::new);
        for (int index = 0; index < 4; index++) {
            System.out.printf("action=%d key_bytes=%d program_bytes=%d new_item_bytes=%d%n", index,
                    requests[index].action().encodeKey(requests[index].schema()).length, programs[index].length,
                    evaluateProgram(programs[index], requests[index].stored()));
        }
        measureCost("encode 4 keys", 1_000_000, () -> sumOver(requests, request -> request.action().encodeKey(request.schema()).length));
        measureCost("bind 4 actions", 1_000_000, () -> sumOver(requests, request -> request.compileProgram(compiler).length));
        measureCost("compile 4 actions, no cache", 50_000,
                () -> sumOver(requests, request -> request.compileProgram(new ExpressionCompiler()).length));
        measureCost("evaluate 4 actions", 1_000_000, () -> {
            int length = 0;
            for (int index = 0; index < 4; index++) {
                length += evaluateProgram(programs[index], requests[index].stored());
            }
            return length;
        });
        for (int count : new int[] {300, 3_000, 30_000}) {
            byte[] wide = Items.encode(IntStream.range(0, count).boxed().collect(Collectors.toMap(n -> "z" + n, n -> n)));
            byte[] copy = compiler.compileWrite(accounts, WriteAction.createUpdate(memberKey).setUpdate(
                    IntStream.range(0, 200).mapToObj(n -> "a" + n + "=z" + (99 + n)).collect(Collectors.joining(",", "SET ", ""))));
            measureCost("200 SETs on " + count + " attributes", 3_000_000 / count, () -> evaluateProgram(copy, wide));
            byte[] set = Items.encode(Map.of("s", IntStream.range(0, count).mapToObj(n -> 2 * n).collect(Collectors.toSet())));
            byte[] union = compiler.compileWrite(accounts, WriteAction.createUpdate(memberKey).setUpdate("ADD s :s").setValues(
                    Items.encode(Map.of(":s", IntStream.range(0, count).mapToObj(n -> 3 * n).collect(Collectors.toSet())))));
            measureCost("union of two sets of " + count, 3_000_000 / count, () -> evaluateProgram(union, set));
        }
        byte[] search = compiler.compileWrite(accounts, WriteAction.createConditionCheck(memberKey)
                .setCondition("NOT " + String.join(" AND NOT ", Collections.nCopies(100, "contains(s, :v)")))
                .setValues(Items.encode(Map.of(":v", "a".repeat(1000) + "b"))));
        byte[] text = Items.encode(Map.of("s", "a".repeat(400_000)));
        measureCost("100 searches of 400 KB, refused", 2, () -> getRefusalLength(search, text));
        search[1] = 100; // The action count.
        measureCost("the same in each of 100 actions", 1,
                () -> IntStream.range(0, 100).map(_ -> getRefusalLength(search, text)).sum());
        byte[] sizes = compiler.compileWrite(accounts, WriteAction.createConditionCheck(memberKey)
                .setCondition(String.join(" AND ", Collections.nCopies(100, "size(s) > :v")))
                .setValues(Items.encode(Map.of(":v", 1))));
        measureCost("100 sizes of 400 KB", 20, () -> evaluateProgram(sizes, text));
        System.out.println("checksum=" + checksum);
    }

    private static int getRefusalLength(byte[] program, byte[] stored) {
        return ((Evaluation.Invalid) EVALUATOR.evaluate(program, stored)).message().length();
    }

    private static int sumOver(Request[] requests, java.util.function.ToIntFunction<Request> function) {
        int sum = 0;
        for (Request request : requests) {
            sum += function.applyAsInt(request);
        }
        return sum;
    }

    private static int evaluateProgram(byte[] program, byte[] stored) {
        return switch (EVALUATOR.evaluate(program, stored)) {
            case Evaluation.Write(byte[] newItem) -> newItem.length;
            case Evaluation.Unchanged() -> 0;
            case Evaluation failure -> throw new AssertionError("expected success, got " + failure);
        };
    }

    /** Runs three warm-up rounds, then five measured rounds. */
    private static void measureCost(String label, int iterationCount, IntSupplier operation) {
        long[] nanos = new long[8];
        long startBytes = 0;
        for (int round = 0; round < nanos.length; round++) {
            startBytes = THREADS.getCurrentThreadAllocatedBytes();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            for (int iteration = 0; iteration < iterationCount; iteration++) {
                checksum += operation.getAsInt();
            }
            nanos[round] = (THREADS.getCurrentThreadCpuTime() - startNanos) / iterationCount;
        }
        long bytes = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / iterationCount;
        Arrays.sort(nanos, 3, 8);
        System.out.printf("%s: median_ns=%d min_ns=%d max_ns=%d allocated_bytes=%d%n", label, nanos[5], nanos[3], nanos[7], bytes);
    }

    private static KeySchema createSchema(String partitionKey, String sortKey) {
        return new KeySchema(new TableDefinition(2, "table", new KeyAttribute(partitionKey, KeyType.S),
                sortKey == null ? null : new KeyAttribute(sortKey, KeyType.S), 0, false, null, false));
    }
}
