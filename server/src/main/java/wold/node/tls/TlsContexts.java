package wold.node.tls;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import wold.node.StartupException;
import wold.routing.Member;
import wold.transport.netty.CertificateNames;
import wold.transport.netty.HostAndPort;

/**
 * The TLS contexts of the client API, which authenticates by signature, and of peers, which need a certificate.
 *
 * @param expiry the earliest end of validity in the node's certificate chain, the authority included
 */
record TlsContexts(SslContext api, SslContext peerClient, SslContext peerServer, Instant expiry, boolean hasNodeIds) {
    /** Throws {@link StartupException} unless a peer with the same {@code ca} would accept {@code self}. */
    static TlsContexts createVerified(PemFile certificate, PemFile key, PemFile ca, Member self) {
        Instant expiry = verifyChain(certificate, ca);
        var trustManager = new PeerTrustManager(createTrustManager(ca));
        X509Certificate[] chain = certificate.parseCertificates();
        CertificateNames names = CertificateNames.readFrom(chain[0]);
        if (names.excludesNodeId(self.id())) {
            throw new StartupException(
                    certificate + " has names=" + names.names() + ", and was not issued for id=" + self.id());
        }
        TlsContexts contexts;
        try {
            PrivateKey privateKey = key.parsePrivateKey(chain[0].getPublicKey().getAlgorithm());
            contexts = new TlsContexts(
                    buildApiContext(SslContextBuilder.forServer(privateKey, chain)),
                    buildPeerContext(SslContextBuilder.forClient().keyManager(privateKey, chain), trustManager),
                    buildPeerContext(
                            SslContextBuilder.forServer(privateKey, chain).clientAuth(ClientAuth.REQUIRE),
                            trustManager),
                    expiry,
                    names.hasNodeIds());
        } catch (SSLException | GeneralSecurityException | IllegalArgumentException exception) {
            throw createKeyError(certificate, key, exception);
        }
        for (String address :
                List.of(self.peerAddress(), URI.create(self.endpoint()).getAuthority())) {
            HostAndPort target = HostAndPort.parse(address);
            try {
                contexts.runHandshake(target);
            } catch (SSLException exception) {
                for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
                    if (cause instanceof CertificateException) {
                        throw new StartupException(
                                certificate + " is not valid for host=" + target.host() + ": " + cause.getMessage(),
                                exception);
                    }
                }
                throw createKeyError(certificate, key, exception);
            }
        }
        return contexts;
    }

    private static StartupException createKeyError(PemFile certificate, PemFile key, Exception cause) {
        return new StartupException(
                key + " is not the unencrypted PKCS #8 key of " + certificate + ": " + cause.getMessage(), cause);
    }

    /** Returns the expiry of the chain. */
    private static Instant verifyChain(PemFile certificate, PemFile ca) {
        X509Certificate[] chain = certificate.parseCertificates();
        X509Certificate[] authorities = ca.parseCertificates();
        for (X509Certificate element : chain) {
            checkValidity(certificate, element);
        }
        try {
            // UNKNOWN is the authentication type of TLS 1.3.
            new PeerTrustManager(createTrustManager(ca)).checkServerTrusted(chain, "UNKNOWN");
        } catch (CertificateException exception) {
            throw new StartupException(
                    certificate + " is not a server and client certificate signed by " + ca + ": "
                            + exception.getMessage(),
                    exception);
        }
        // The JDK ignores the validity period of a trust anchor, but most clients enforce it.
        X509Certificate last = chain[chain.length - 1];
        X509Certificate issuer = Stream.of(authorities)
                .filter(authority -> authority.getSubjectX500Principal().equals(last.getIssuerX500Principal()))
                .max(Comparator.comparing(TlsContexts::getExpiry))
                .orElse(last);
        checkValidity(ca, issuer);
        return Stream.concat(Stream.of(chain), Stream.of(issuer))
                .map(TlsContexts::getExpiry)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static X509ExtendedTrustManager createTrustManager(PemFile ca) {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (X509Certificate authority : ca.parseCertificates()) {
                store.setCertificateEntry("ca-" + store.size(), authority);
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException exception) {
            throw new StartupException("cannot load " + ca + ": " + exception.getMessage(), exception);
        }
    }

    private static void checkValidity(PemFile file, X509Certificate certificate) {
        try {
            certificate.checkValidity();
        } catch (CertificateException exception) {
            throw new StartupException(
                    file + " is valid only from " + certificate.getNotBefore().toInstant() + " to "
                            + getExpiry(certificate) + "; check the clock, or run `wold certificate renew`",
                    exception);
        }
    }

    private static Instant getExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    /** Connects the two peer contexts in memory, which verifies the private key and the host name. */
    private void runHandshake(HostAndPort target) throws SSLException {
        SslHandler serverHandler = peerServer.newHandler(UnpooledByteBufAllocator.DEFAULT);
        var server = new EmbeddedChannel(serverHandler);
        var client = new EmbeddedChannel(
                peerClient.newHandler(UnpooledByteBufAllocator.DEFAULT, target.host(), target.port()));
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferRecords(client, server);
                transferRecords(server, client);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new SSLException(
                        "the TLS handshake did not complete",
                        serverHandler.handshakeFuture().cause());
            }
        } catch (DecoderException exception) {
            throw new SSLException("the TLS handshake failed", exception);
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void transferRecords(EmbeddedChannel source, EmbeddedChannel destination) {
        for (Object records; (records = source.readOutbound()) != null; ) {
            destination.writeInbound(records);
        }
    }

    private static SslContext buildApiContext(SslContextBuilder builder) throws SSLException {
        return builder.sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3", "TLSv1.2")
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        ApplicationProtocolNames.HTTP_2,
                        ApplicationProtocolNames.HTTP_1_1))
                .build();
    }

    private static SslContext buildPeerContext(SslContextBuilder builder, PeerTrustManager trustManager)
            throws SSLException {
        return builder.trustManager(trustManager)
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }
}
