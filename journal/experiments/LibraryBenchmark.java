import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.*;
import io.netty.util.AsciiString;
import java.lang.invoke.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.TimeUnit;
import org.agrona.DeadlineTimerWheel;
import org.agrona.collections.Long2ObjectHashMap;
import tools.jackson.core.*;
import tools.jackson.core.json.JsonFactory;
import wold.gateway.header.HeaderName;
import wold.gateway.json.JsonReader;
import wold.item.ItemWriter;
import wold.item.ValueType;
import wold.time.Clock;
import wold.time.TimerWheel;
import wold.transaction.support.ChainedTable;

/**
 * Compares a class of the server with a library (journal/libraries.md), and prints nanoseconds per transaction.
 * Usage, from the root: ./wold java journal/experiments/LibraryBenchmark.java SUBJECT wold|library
 */
public class LibraryBenchmark {
    /** The transactions of one loop iteration, which stands for 1 ms. */
    static final int BATCH_SIZE = 40;

    static final int INPUT_COUNT = 2_000;
    static final Random RANDOM = new Random(1);
    static long checksum;
    static String decoderName;

    interface Batch {
        void runBatch() throws Throwable;
    }

    public static void main(String[] arguments) throws Throwable {
        boolean usesLibrary = arguments[1].equals("library");
        decoderName = usesLibrary ? "HeaderListDecoder" : "HpackDecoder";
        Batch batch = switch (arguments[0]) {
            case "hpack" -> new Hpack(512, false);
            case "hpack-unindexed" -> new Hpack(512, true);
            case "hpack-huffman" -> new Hpack(0, false);
            case "json" -> new Json(usesLibrary);
            case "requests" -> new Table(usesLibrary, 1, 640, 2);
            case "attempts" -> new Table(usesLibrary, 40, 8_000, 3);
            case "timers" -> new Timers(usesLibrary, 1);
            case "timers-4ms" -> new Timers(usesLibrary, 4);
            case "timers-40ms" -> new Timers(usesLibrary, 40);
            default -> throw new IllegalArgumentException("unknown subject=" + arguments[0]);
        };
        for (long endNanos = System.nanoTime() + 2_000_000_000L; System.nanoTime() < endNanos; ) {
            batch.runBatch();
        }
        // Untimed writes to 1 MiB stand for the rest of the iteration, which evicts the core's caches.
        byte[] otherData = new byte[64 << 20];
        long[] batchNanos = new long[10_000];
        for (int index = 0; index < batchNanos.length; index++) {
            for (int offset = 0; offset < 1 << 20; offset += 64) {
                otherData[(index % 64 << 20) + offset]++;
            }
            long startNanos = System.nanoTime();
            batch.runBatch();
            batchNanos[index] = System.nanoTime() - startNanos;
        }
        // The slowest 1% of the batches contain preemptions.
        double meanNanos = Arrays.stream(batchNanos).sorted().limit(9_900).average().orElseThrow();
        System.out.printf("%s %s %.0f ns%n", arguments[0], arguments[1], meanNanos / BATCH_SIZE);
    }

    static String createUuid() {
        return new UUID(RANDOM.nextLong(), RANDOM.nextLong()).toString();
    }

    /** Decodes the headers of a signed SDK request. The variant `library` needs a build of 563484c. */
    static final class Hpack implements Batch {
        static final MethodHandle DECODE_BLOCK = findMethod(decoderName, "decodeBlock");
        static final MethodHandle CLEAR = findMethod("HeaderList", "clear");
        static final MethodHandle FIND_VALUE = findMethod("HeaderList", "findValue");

        final ByteBuf[] blocks = new ByteBuf[INPUT_COUNT];
        final Object decoder = createInstance(decoderName);
        final Object headers = createInstance("HeaderList");
        int blockIndex;

        Hpack(int minHuffmanLength, boolean indexesOnlyConstants) throws Throwable {
            var variableNames = Set.of("authorization", "content-length", "amz-sdk-invocation-id");
            var encoder = new DefaultHttp2HeadersEncoder(
                    (name, _) -> indexesOnlyConstants && variableNames.contains(name.toString()), true, 16, minHuffmanLength);
            for (int index = 0; index < INPUT_COUNT; index++) {
                String authorization = "AWS4-HMAC-SHA256 Credential=WOLDEXAMPLEACCESSKEY/20270108/us-east-1/dynamodb/aws4_request, "
                        + "SignedHeaders=amz-sdk-invocation-id;amz-sdk-request;content-length;content-type;host;x-amz-date;x-amz-target, "
                        + "Signature=" + (createUuid() + createUuid()).replace("-", "");
                Http2Headers request = new DefaultHttp2Headers()
                        .method("POST").scheme("https").path("/").authority("wold.example.com:8000")
                        .add("amz-sdk-invocation-id", createUuid())
                        .add("amz-sdk-request", "attempt=1; max=9")
                        .add("authorization", authorization)
                        .add("content-length", "" + (1_300 + RANDOM.nextInt(8)))
                        .add("content-type", "application/x-amz-json-1.0")
                        .add("user-agent", "aws-sdk-java/2.40.0 md/io#async md/http#NettyNio ua/2.1 os/Linux lang/java#25")
                        .add("x-amz-date", "20270108T080000Z")
                        .add("x-amz-target", "DynamoDB_20120810.TransactWriteItems");
                blocks[index] = Unpooled.directBuffer();
                encoder.encodeHeaders(1, request, blocks[index]);
                if (!decodeAuthorization(blocks[index]).contentEquals(authorization)) {
                    throw new AssertionError("wrong authorization in block=" + index);
                }
            }
        }

        @Override
        public void runBatch() throws Throwable {
            for (int count = 0; count < BATCH_SIZE; count++) {
                checksum += decodeAuthorization(blocks[blockIndex++ % INPUT_COUNT]).length();
            }
        }

        AsciiString decodeAuthorization(ByteBuf block) throws Throwable {
            CLEAR.invoke(headers);
            DECODE_BLOCK.invoke(decoder, 1, block.readerIndex(0), headers);
            return (AsciiString) FIND_VALUE.invoke(headers, HeaderName.AUTHORIZATION);
        }

        static Object createInstance(String className) throws ReflectiveOperationException {
            var constructor = Class.forName("wold.gateway.http." + className).getDeclaredConstructor();
            constructor.setAccessible(true);
            return constructor.newInstance();
        }

        static MethodHandle findMethod(String className, String methodName) {
            try {
                var method = Arrays.stream(Class.forName("wold.gateway.http." + className).getDeclaredMethods())
                        .filter(candidate -> candidate.getName().equals(methodName))
                        .findFirst()
                        .orElseThrow();
                method.setAccessible(true);
                return MethodHandles.lookup().unreflect(method);
            } catch (ReflectiveOperationException e) {
                throw new AssertionError(e);
            }
        }
    }

    /** Reads a purchase without a learned pattern, and encodes its items, keys, names and values. */
    static final class Json implements Batch {
        final boolean usesLibrary;
        final byte[][] bodies = new byte[INPUT_COUNT][];
        final JsonReader reader = new JsonReader();
        final JsonFactory factory = JsonFactory.builder()
                .recyclerPool(tools.jackson.core.util.JsonRecyclerPools.threadLocalPool())
                .build();
        final ItemWriter writer = new ItemWriter();
        int bodyIndex;

        Json(boolean usesLibrary) throws Exception {
            this.usesLibrary = usesLibrary;
            String purchase = Files.readString(Path.of("server/src/test/resources/wold/gateway/purchase.json"));
            for (int index = 0; index < INPUT_COUNT; index++) {
                bodies[index] = purchase.replace("4817263", "" + RANDOM.nextInt(10_000_000))
                        .replace("1250", "" + (1 + RANDOM.nextInt(5_000)))
                        .replace("7c9e6679-7425-40de-944b-e07fc1f90ae7", createUuid())
                        .getBytes();
                if (readBody(bodies[index], true) != readBody(bodies[index], false)) {
                    throw new AssertionError("the readers differ for body=" + index);
                }
            }
        }

        @Override
        public void runBatch() {
            for (int count = 0; count < BATCH_SIZE; count++) {
                checksum += readBody(bodies[bodyIndex++ % INPUT_COUNT], usesLibrary);
            }
        }

        /** Returns the total length of the strings and encoded maps. */
        int readBody(byte[] body, boolean usesJackson) {
            if (!usesJackson) {
                reader.open(body, body.length);
                return readObject();
            }
            try (JsonParser parser = factory.createParser(ObjectReadContext.empty(), body)) {
                parser.nextToken();
                return readObject(parser);
            }
        }

        int readObject() {
            int length = 0;
            reader.beginObject();
            for (String name; (name = reader.nextMember()) != null; ) {
                switch (name) {
                    case "TransactItems" -> {
                        for (reader.beginArray(); reader.nextElement(); ) {
                            length += readObject();
                        }
                    }
                    case "Update", "Put", "ConditionCheck" -> length += readObject();
                    case "Key", "Item", "ExpressionAttributeValues" -> length += reader.readAttributes().length;
                    case "ExpressionAttributeNames" -> length += reader.readStringMap().length;
                    case "ClientRequestToken" -> length += reader.readString().length();
                    default -> length += reader.readSymbol().length();
                }
            }
            return length;
        }

        int readObject(JsonParser parser) {
            int length = 0;
            for (String name; (name = parser.nextName()) != null; ) {
                parser.nextToken();
                switch (name) {
                    case "TransactItems" -> {
                        while (parser.nextToken() != JsonToken.END_ARRAY) {
                            length += readObject(parser);
                        }
                    }
                    case "Update", "Put", "ConditionCheck" -> length += readObject(parser);
                    case "Key", "Item", "ExpressionAttributeValues" -> length += readMap(parser, true).length;
                    case "ExpressionAttributeNames" -> length += readMap(parser, false).length;
                    default -> length += parser.getString().length();
                }
            }
            return length;
        }

        byte[] readMap(JsonParser parser, boolean hasTypeTags) {
            writer.reset().beginContainer(ValueType.M);
            for (String name; (name = parser.nextName()) != null; ) {
                writer.writeName(name);
                parser.nextToken();
                if (!hasTypeTags) {
                    writer.writeString(parser.getString());
                    continue;
                }
                String tag = parser.nextName();
                parser.nextToken();
                switch (tag) {
                    case "S" -> writer.writeString(parser.getString());
                    case "N" -> writer.writeNumber(parser.getString());
                    default -> writer.writeBinary(parser.getBinaryValue(), 0, parser.getBinaryValue().length);
                }
                parser.nextToken();
            }
            return writer.endContainer().toByteArray();
        }
    }

    static final class Entry extends ChainedTable.Entry<Entry> implements Runnable {
        final long id;
        long timerId;

        Entry(long id, int hash) {
            super(hash);
            this.id = id;
        }

        @Override
        public void run() {
            throw new AssertionError("the cancelled timer=" + timerId + " has run");
        }
    }

    /** Adds an entry, finds it {@code lookupCount} times during its life, and removes it. Ids are consecutive in a shard. */
    static final class Table implements Batch {
        final boolean usesLibrary;
        final int entryCount;
        final int lookupCount;
        final long[] ids = new long[1 << 20];
        final ChainedTable<Entry> table = new ChainedTable<>();
        final Long2ObjectHashMap<Entry> map = new Long2ObjectHashMap<>();
        int nextIndex;

        Table(boolean usesLibrary, int shardCount, int entryCount, int lookupCount) {
            this.usesLibrary = usesLibrary;
            this.entryCount = entryCount;
            this.lookupCount = lookupCount;
            int[] lastIndexes = new int[shardCount];
            for (int index = 0; index < ids.length; index++) {
                int shard = RANDOM.nextInt(shardCount);
                ids[index] = (long) shard << 48 | ++lastIndexes[shard];
            }
            while (nextIndex < entryCount) {
                addEntry(ids[nextIndex++]);
            }
        }

        @Override
        public void runBatch() {
            for (int count = 0; count < BATCH_SIZE; count++, nextIndex++) {
                addEntry(ids[nextIndex & ids.length - 1]);
                Entry entry = null;
                for (int lookup = 1; lookup <= lookupCount; lookup++) {
                    entry = findEntry(ids[nextIndex - entryCount * lookup / lookupCount & ids.length - 1]);
                    checksum += entry.id;
                }
                if (usesLibrary) {
                    map.remove(entry.id);
                } else {
                    table.removeEntry(entry);
                }
            }
        }

        static int hashId(long id) {
            return ChainedTable.mixBits(id >>> 48) + (int) id;
        }

        void addEntry(long id) {
            if (usesLibrary) {
                map.put(id, new Entry(id, 0));
            } else {
                table.addEntry(new Entry(id, hashId(id)));
            }
        }

        Entry findEntry(long id) {
            if (usesLibrary) {
                return map.get(id);
            }
            Entry entry = table.getChain(hashId(id));
            while (entry.id != id) {
                entry = entry.next;
            }
            return entry;
        }
    }

    /** Schedules a transaction's two timers, and cancels them after 45 ms. Agrona stores no tasks, so an array does. */
    static final class Timers implements Batch, Clock {
        static final int SLOT_COUNT = 1_024;

        final boolean usesLibrary;
        final TimerWheel wheel = new TimerWheel(this);
        final DeadlineTimerWheel agronaWheel = new DeadlineTimerWheel(TimeUnit.MILLISECONDS, 0, 1, SLOT_COUNT);
        final Runnable[][] tasks = new Runnable[SLOT_COUNT][];
        final int iterationMillis;
        long batchCount;
        final ArrayDeque<Entry> pendingEntries = new ArrayDeque<>();
        long nowMillis;

        Timers(boolean usesLibrary, int iterationMillis) {
            this.iterationMillis = iterationMillis;
            Arrays.setAll(tasks, _ -> new Runnable[2 * BATCH_SIZE * iterationMillis]);
            this.usesLibrary = usesLibrary;
        }

        @Override
        public long getNanos() {
            return nowMillis * 1_000_000;
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }

        @Override
        public void runBatch() {
            nowMillis = ++batchCount / iterationMillis * iterationMillis;
            if (usesLibrary) {
                agronaWheel.poll(nowMillis, (_, _, timerId) -> {
                    tasks[(int) (timerId >> 32)][(int) timerId].run();
                    return true;
                }, Integer.MAX_VALUE);
            } else {
                wheel.tick();
            }
            for (int count = 0; count < 2 * BATCH_SIZE; count++) {
                scheduleTask(new Entry(0, 0), count % 2 == 0 ? 90 : 100);
                if (pendingEntries.size() > 45 * 2 * BATCH_SIZE) {
                    cancelTask(pendingEntries.remove());
                }
            }
        }

        void scheduleTask(Entry entry, int delayMillis) {
            pendingEntries.add(entry);
            if (usesLibrary) {
                entry.timerId = agronaWheel.scheduleTimer(nowMillis + delayMillis);
                tasks[(int) (entry.timerId >> 32)][(int) entry.timerId] = entry;
            } else {
                entry.timerId = wheel.scheduleTask(delayMillis, entry);
            }
        }

        void cancelTask(Entry entry) {
            if (usesLibrary) {
                agronaWheel.cancelTimer(entry.timerId);
                tasks[(int) (entry.timerId >> 32)][(int) entry.timerId] = null;
            } else {
                wheel.cancelTask((int) entry.timerId, entry);
            }
        }
    }
}
