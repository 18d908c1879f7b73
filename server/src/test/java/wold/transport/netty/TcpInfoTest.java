package wold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TcpInfoTest {
    @Test
    void readsTheValuesThatNettyReports() throws Exception {
        var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var channel = (EpollSocketChannel) new Bootstrap()
                    .group(group)
                    .channel(EpollSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            var info = new TcpInfo();

            assertThat(info.readFrom(channel)).isTrue();

            EpollTcpInfo expected = channel.tcpInfo();
            assertThat(info.getTimeoutMicros()).isEqualTo(expected.rto());
            assertThat(info.getPacketBytes()).isEqualTo(expected.sndMss());
            assertThat(info.getRoundTripMicros()).isEqualTo(expected.rtt());
            assertThat(info.getWindowPackets()).isEqualTo(expected.sndCwnd());
            channel.close().sync();
            assertThat(info.readFrom(channel)).isFalse();
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
