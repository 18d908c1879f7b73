package wold.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslContext;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import wold.catalog.Catalog;
import wold.gateway.api.Api;
import wold.gateway.api.ArnScope;
import wold.gateway.http.ArrivalContext;
import wold.gateway.http.HttpMemory;
import wold.gateway.http.HttpServer;
import wold.gateway.log.AccessLog;
import wold.gateway.log.PendingLineCounter;
import wold.load.AdmissionPolicy;
import wold.runtime.LoopContext;
import wold.transaction.client.Database;

/** The DynamoDB API on one event loop. Only that loop calls it, and its connections are registered with that loop. */
public final class Gateway {
    private final GatewayAdmission admission;
    private final RequestDispatcher dispatcher;
    private final ResponseMeasurer measurer;
    private final HttpServer server;
    private final Api api;
    private final AccessLog accessLog;

    /** Signatures must name the region of {@code scope}. */
    public Gateway(
            LoopContext context,
            ArrivalContext arrivals,
            ToIntFunction<Channel> kernelOutputCounter,
            Database database,
            Catalog catalog,
            AdmissionPolicy policy,
            ArnScope scope,
            GatewayExtensions extensions,
            GatewaySettings settings,
            HttpMemory nodeMemory,
            AccessLog.Sink accessLogSink,
            PendingLineCounter pendingLines) {
        accessLog = new AccessLog(context.clock(), accessLogSink, pendingLines);
        api = new Api(context, database, catalog, scope, settings.encryptsFiles());
        extensions.addOperations(api);
        admission = new GatewayAdmission(policy, settings);
        measurer = new ResponseMeasurer(context.clock(), policy);
        dispatcher = new RequestDispatcher(
                context, catalog, api, scope.region(), policy, admission, measurer, extensions, accessLog);
        server = new HttpServer(
                context.clock(),
                arrivals,
                kernelOutputCounter,
                context.random().nextLong(),
                settings.http(),
                nodeMemory,
                policy,
                dispatcher);
    }

    /**
     * Returns the handler for an accepted socket. It serves HTTP/1.1 and HTTP/2, over TLS if there is a context.
     *
     * @param acceptMillis a cluster time before which the socket has received nothing
     */
    public ChannelInitializer<Channel> createChannelInitializer(@Nullable SslContext sslContext, long acceptMillis) {
        return server.createChannelInitializer(sslContext, acceptMillis);
    }

    /** Enforces timeouts, and records the use of access keys. Call it every few milliseconds. */
    public void tick() {
        server.tick();
        api.tick();
        accessLog.tick();
    }

    /** Sends the finished responses. Call it at the end of every loop iteration. */
    public void flush() {
        measurer.runIteration(admission.getInFlightCount());
        server.flush();
    }

    /** While {@code isCatchingUp} returns true, API requests are refused with a status that sends clients to another node. */
    public void setCatchUpCheck(BooleanSupplier isCatchingUp) {
        admission.setCatchUpCheck(isCatchingUp);
    }

    /** Asks clients to leave their connections, and keeps serving them. */
    public void announceShutdown() {
        server.announceShutdown();
    }

    /** Refuses the API requests whose headers arrive from now on, and lets earlier ones finish. */
    public void startDraining() {
        admission.startDraining(server.getNanos());
    }

    /** Returns the number of requests in flight plus that of connections whose client has yet to receive a response. */
    public int countUnfinishedWork() {
        return getStatistics().inFlightCount() + server.countRespondingConnections();
    }

    public int countUnfinishedLogLines() {
        return accessLog.countUnfinishedLines();
    }

    /** Returns whether requests wait for the next {@link #flush} to be decoded. */
    public boolean hasDeferredInput() {
        return server.hasDeferredInput();
    }

    /** Returns whether large responses wait for the next {@link #flush} to be measured. */
    public boolean hasDeferredOutput() {
        return measurer.hasTasks();
    }

    public GatewayStatistics getStatistics() {
        return dispatcher.getStatistics(server);
    }

    public void setClientTimeoutMillis(int millis) {
        server.setClientTimeoutMillis(millis);
    }
}
