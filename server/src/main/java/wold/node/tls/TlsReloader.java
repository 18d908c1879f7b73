package wold.node.tls;

import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.node.config.TlsFiles;
import wold.routing.Member;
import wold.transport.netty.TcpSettings;

/**
 * Supplies new connections with the contexts of the latest valid TLS files. Established connections are unaffected by
 * a reload. Any thread may call the getters.
 */
public final class TlsReloader implements TcpSettings.Tls {
    private static final Logger LOG = LoggerFactory.getLogger(TlsReloader.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final TlsFiles files;
    private final Member self;
    private List<PemFile> loadedFiles;
    private volatile TlsContexts contexts;
    private volatile @Nullable String reloadError;

    /** Throws {@code StartupException} if a file is missing, expired, or does not match the others or {@code self}. */
    public TlsReloader(TlsFiles files, Member self) {
        this.files = files;
        this.self = self;
        loadedFiles = readFiles(files);
        contexts = createContexts(loadedFiles, self);
    }

    /** Throws as the constructor does. */
    public static void checkFiles(TlsFiles files, Member self) {
        var _ = createContexts(readFiles(files), self);
    }

    public void startPolling() {
        Thread.ofPlatform().name("tls-reload").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
                reloadFiles();
            }
        });
    }

    public SslContext getApiContext() {
        return contexts.api();
    }

    @Override
    public SslContext getClientContext() {
        return contexts.peerClient();
    }

    @Override
    public SslContext getServerContext() {
        return contexts.peerServer();
    }

    @Override
    public boolean hasNodeIds() {
        return contexts.hasNodeIds();
    }

    public CertificateStatus getStatus() {
        return new CertificateStatus(contexts.expiry().toEpochMilli(), reloadError);
    }

    /** Files are replaced one at a time, so a mismatch is normal for a moment. No failure may stop the node. */
    private void reloadFiles() {
        try {
            List<PemFile> currentFiles = readFiles(files);
            if (!currentFiles.equals(loadedFiles)) {
                contexts = createContexts(currentFiles, self);
                loadedFiles = currentFiles;
                LOG.info("reloaded the TLS files; expiry={}", contexts.expiry());
            }
            reloadError = null;
        } catch (RuntimeException exception) {
            String message = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
            if (!message.equals(reloadError)) {
                LOG.warn("keeping the previous TLS files: {}", message);
            }
            reloadError = message;
        }
    }

    private static List<PemFile> readFiles(TlsFiles files) {
        return List.of(
                PemFile.readFile("certificate_file", files.certificateFile()),
                PemFile.readFile("private_key_file", files.privateKeyFile()),
                PemFile.readFile("ca_file", files.caFile()));
    }

    private static TlsContexts createContexts(List<PemFile> contents, Member self) {
        return TlsContexts.createVerified(contents.get(0), contents.get(1), contents.get(2), self);
    }
}
