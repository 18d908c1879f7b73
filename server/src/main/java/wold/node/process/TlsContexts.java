package wold.node.process;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import javax.net.ssl.SSLException;
import wold.node.StartupException;
import wold.node.config.TlsFiles;
import wold.transport.netty.TcpSettings;

/** The TLS contexts of the client API, which authenticates by signature, and of peers, which need a certificate. */
record TlsContexts(SslContext api, TcpSettings.Tls peers) {
    static TlsContexts loadFiles(TlsFiles files) {
        File certificate = files.certificateFile().toFile();
        File key = files.privateKeyFile().toFile();
        try {
            SslContext api = SslContextBuilder.forServer(certificate, key)
                    .sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            ApplicationProtocolNames.HTTP_2,
                            ApplicationProtocolNames.HTTP_1_1))
                    .build();
            return new TlsContexts(
                    api,
                    new TcpSettings.Tls(
                            buildPeerContext(SslContextBuilder.forClient().keyManager(certificate, key), files),
                            buildPeerContext(
                                    SslContextBuilder.forServer(certificate, key)
                                            .clientAuth(ClientAuth.REQUIRE),
                                    files)));
        } catch (SSLException | IllegalArgumentException exception) {
            throw new StartupException(
                    "cannot load the [tls] files: " + exception.getMessage() + ": " + exception.getCause(), exception);
        }
    }

    private static SslContext buildPeerContext(SslContextBuilder builder, TlsFiles files) throws SSLException {
        return builder.trustManager(files.caFile().toFile())
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }
}
