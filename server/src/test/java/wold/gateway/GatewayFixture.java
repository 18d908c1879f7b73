package wold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.gateway.api.Api;
import wold.gateway.api.ApiRequest;
import wold.gateway.api.ArnScope;
import wold.gateway.http.ArrivalContext;
import wold.gateway.http.HttpMemory;
import wold.gateway.http.Response;
import wold.gateway.log.PendingLineCounter;
import wold.gateway.signature.SignatureHeaders;
import wold.item.ConflictMode;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.load.AdmissionPolicy;
import wold.load.NodeLevels;
import wold.metadata.AccessKey;
import wold.node.process.SocketQueues;
import wold.runtime.LoopContext;
import wold.runtime.ManualClock;
import wold.time.Clock;
import wold.time.ClusterClock;

/** The purchase's tables, a manual clock and the API over in-memory state. JSON in tests uses single quotes. */
public final class GatewayFixture implements Clock {
    public static final String REGION = "wold-1";
    static final long DEFAULT_HTTP_BYTES = 96 << 20;
    public static final AccessKey ROOT_KEY = new AccessKey("ROOT", "root-secret", true, true);

    final InMemoryCatalog catalog = new InMemoryCatalog();
    final InMemoryDatabase database;
    final StringBuilder accessLog = new StringBuilder();
    long nanos;
    AccessKey accessKey = ROOT_KEY;
    String invocationId;
    int maxResponseBytes = Integer.MAX_VALUE;
    long httpBytes = DEFAULT_HTTP_BYTES;
    /** By default cluster time is constant, so that no connection becomes stale when a test advances {@link #nanos}. */
    ArrivalContext arrivals = new ArrivalContext(new ClusterClock(new ManualClock()), 4_000, _ -> 0);

    final NodeLevels levels = new NodeLevels(createContext(Runnable::run), () -> ShardRanges.createEqual(1), _ -> 1);
    private final ArnScope scope;
    final Api api;

    record Reply(Response response) {
        JsonNode getJson() {
            return JsonMapper.shared().readTree(response.body());
        }

        String getText() {
            return new String(response.body(), UTF_8);
        }

        String getErrorType() {
            return getJson().path("__type").asString("").replaceFirst(".*#", "");
        }
    }

    GatewayFixture() {
        this(new InMemoryDatabase());
    }

    public GatewayFixture(InMemoryDatabase database) {
        this(database, ArnScope.DEFAULT_ACCOUNT_ID);
    }

    GatewayFixture(InMemoryDatabase database, String accountId) {
        scope = new ArnScope(REGION, accountId);
        this.database = database;
        catalog.addAccessKey(ROOT_KEY, _ -> {});
        catalog.createTable(defineTable("accounts", "member_id", null), _ -> {});
        catalog.createTable(defineTable("events", "member_id", "event_id"), _ -> {});
        catalog.createTable(defineTable("merchants", "merchant_id", null), _ -> {});
        catalog.createTable(defineTable("merchant_counters", "merchant_id", null), _ -> {});
        api = new Api(createContext(Runnable::run), database, catalog, scope);
    }

    static TableDefinition defineTable(String name, String partitionKey, String sortKey) {
        return new TableDefinition(
                0,
                name,
                new KeyAttribute(partitionKey, KeyType.S),
                sortKey == null ? null : new KeyAttribute(sortKey, KeyType.S),
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE);
    }

    public static byte[] readPurchase() {
        try (InputStream input = GatewayFixture.class.getResourceAsStream("purchase.json")) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static byte[] encodeJson(String singleQuoted) {
        return singleQuoted.replace('\'', '"').getBytes(UTF_8);
    }

    static JsonNode parseJson(String singleQuoted) {
        return JsonMapper.shared().readTree(encodeJson(singleQuoted));
    }

    LoopContext createContext(Executor executor) {
        return new LoopContext(0, 0, 1, this, new SplittableRandom(1), executor, _ -> {});
    }

    public Gateway createGateway(Executor executor, GatewayExtensions extensions, GatewaySettings settings) {
        return new Gateway(
                createContext(executor),
                arrivals,
                SocketQueues::countUnacknowledgedBytes,
                database,
                catalog,
                new AdmissionPolicy(createContext(executor), levels),
                scope,
                extensions,
                settings,
                new HttpMemory(httpBytes, 1),
                (lines, callback) -> {
                    accessLog.append(new String(lines, UTF_8));
                    callback.completeWrite(true);
                },
                new PendingLineCounter(PendingLineCounter.markComplete(MemorySegment.ofArray(new long[2]))));
    }

    Reply call(String operation, String singleQuotedBody) {
        return call(operation, encodeJson(singleQuotedBody));
    }

    Reply call(String operation, byte[] body) {
        List<Response> responses = new ArrayList<>();
        long arrivalMillis = arrivals.clusterClock().getMillis();
        api.execute(SignatureHeaders.formatTarget(operation), accessKey, new ApiRequest() {
            private boolean released;

            @Override
            public void releaseInput() {
                released = true;
            }

            @Override
            public byte[] getBody() {
                return released ? null : body;
            }

            @Override
            public int getBodyLength() {
                return body.length;
            }

            @Override
            public long getArrivalMillis() {
                return arrivalMillis;
            }

            @Override
            public CharSequence getInvocationId() {
                return invocationId;
            }

            @Override
            public int getFirstAttemptNonce() {
                return 0;
            }

            @Override
            public boolean tryReserve(int byteCount) {
                return byteCount <= maxResponseBytes;
            }

            @Override
            public void sendResponse(Response response) {
                responses.add(response);
            }
        });
        if (responses.size() != 1) {
            throw new AssertionError("expected one response, got " + responses.size());
        }
        return new Reply(responses.getFirst());
    }

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getWallMillis() {
        return 1_799_213_811_000L + nanos / 1_000_000;
    }
}
