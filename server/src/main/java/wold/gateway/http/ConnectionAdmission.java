package wold.gateway.http;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import wold.load.AdmissionPolicy;
import wold.time.Clock;

/** Bounds what new connections cost one loop, and keeps the status pages reachable at the connection limit. */
final class ConnectionAdmission {
    private static final int MAX_STARTS_PER_ITERATION = 64;

    /** A TLS handshake counts as this many starts. */
    private static final int TLS_WEIGHT = 16;

    private static final int MAX_RESERVED_CONNECTIONS = 64;
    private static final long RESERVED_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record PendingStart(HttpConnection connection, int weight, Runnable start, long deadlineNanos) {}

    private record Reservation(HttpConnection connection, long deadlineNanos) {}

    private final Clock clock;
    private final AdmissionPolicy policy;
    private final int maxReservedCount;
    private long maxWaitNanos;
    private final ArrayDeque<PendingStart> pendingStarts = new ArrayDeque<>();
    private final ArrayDeque<Reservation> reservations = new ArrayDeque<>();

    ConnectionAdmission(Clock clock, HttpSettings settings, AdmissionPolicy policy) {
        this.clock = clock;
        this.policy = policy;
        // The loops' limits share the process's descriptors, so a low limit needs a small reserve.
        maxReservedCount = Math.clamp(settings.maxConnections() / 8, 2, MAX_RESERVED_CONNECTIONS);
        maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(settings.clientTimeoutMillis());
    }

    /** Reads nothing from {@code connection} until an iteration has room for it and runs {@code start}. */
    void queueConnection(HttpConnection connection, boolean usesTls, Runnable start) {
        connection.getChannel().config().setAutoRead(false);
        pendingStarts.add(
                new PendingStart(connection, usesTls ? TLS_WEIGHT : 1, start, clock.getNanos() + maxWaitNanos));
    }

    /**
     * Lets a connection beyond the limit request one page. It replaces the oldest such connection that has sent nothing.
     * Returns false if all of them wait for their pages.
     */
    boolean tryReserveConnection(HttpConnection connection) {
        reservations.removeIf(
                reservation -> !reservation.connection.getChannel().isOpen());
        if (reservations.size() >= maxReservedCount) {
            var silent = reservations.stream()
                    .filter(reservation -> !reservation.connection.hasProtocol())
                    .findFirst();
            if (silent.isEmpty()) {
                return false;
            }
            reservations.remove(silent.get());
            silent.get().connection.close();
        }
        connection.restrictToOnePage();
        reservations.add(new Reservation(connection, clock.getNanos() + RESERVED_LIFETIME_NANOS));
        return true;
    }

    /** Starts the newest connections, whose clients are the most likely to be still waiting. */
    void startConnections() {
        for (int startedCount = 0; startedCount < MAX_STARTS_PER_ITERATION && !pendingStarts.isEmpty(); ) {
            PendingStart pending = pendingStarts.removeLast();
            if (pending.connection.getChannel().isOpen()) {
                pending.start.run();
                pending.connection.startReading();
                startedCount += pending.weight;
            }
        }
    }

    void closeExpiredConnections() {
        long nowNanos = clock.getNanos();
        while (!pendingStarts.isEmpty()
                && policy.checkQueuedConnection(pendingStarts.getFirst().deadlineNanos - nowNanos) != null) {
            pendingStarts.removeFirst().connection.close();
        }
        while (!reservations.isEmpty() && reservations.getFirst().deadlineNanos < nowNanos) {
            reservations.removeFirst().connection.close();
        }
    }

    void setClientTimeoutMillis(int millis) {
        maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
