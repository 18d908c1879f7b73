package wold.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import org.junit.jupiter.api.Test;

class HalfCloseSslHandlerTest {
    @Test
    @SuppressWarnings("deprecation") // The certificate's replacement would be a further dependency.
    void decryptsTheRecordsOfOneReadTogether() throws Exception {
        var certificate = new SelfSignedCertificate("localhost", "EC", 256);
        certificate.delete();
        var server = new EmbeddedChannel(new HalfCloseSslHandler(
                SslContextBuilder.forServer(certificate.key(), certificate.cert())
                        .sslProvider(SslProvider.OPENSSL)
                        .build(),
                ByteBufAllocator.DEFAULT));
        var client = new EmbeddedChannel(SslContextBuilder.forClient()
                .trustManager(certificate.cert())
                .build()
                .newHandler(ByteBufAllocator.DEFAULT, "localhost", 443));
        while (!client.outboundMessages().isEmpty()) {
            transferOutput(client, server);
            transferOutput(server, client);
        }

        for (int index = 0; index < 10; index++) {
            client.writeOutbound(Unpooled.wrappedBuffer(new byte[100]));
        }
        transferOutput(client, server);

        assertThat(server.inboundMessages())
                .extracting(message -> ((ByteBuf) message).readableBytes())
                .containsExactly(1_000);
        server.finishAndReleaseAll();
        client.finishAndReleaseAll();
    }

    private static void transferOutput(EmbeddedChannel sender, EmbeddedChannel receiver) {
        ByteBuf input = Unpooled.buffer();
        for (ByteBuf output; (output = sender.readOutbound()) != null; output.release()) {
            input.writeBytes(output);
        }
        receiver.writeInbound(input);
    }
}
