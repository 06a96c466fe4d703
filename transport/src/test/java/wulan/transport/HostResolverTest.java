package wulan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;
import wulan.runtime.network.NodeAddress;

class HostResolverTest {
  @Test
  void remembersThatAHostNameHadTwoIpAddresses() {
    HostResolver resolver = new HostResolver(Sockets.TCP);
    NodeAddress address = new NodeAddress("data-0", 9700);
    resolver.addCandidate(address, InetAddress.ofLiteral("127.0.0.9"));
    resolver.recordSource(address, InetAddress.ofLiteral("127.0.0.2"));
    resolver.recordSource(address, InetAddress.ofLiteral("127.0.0.2"));
    assertThat(resolver.hasMoved(address)).isFalse();

    resolver.recordSource(address, InetAddress.ofLiteral("127.0.0.3"));
    resolver.recordSource(address, InetAddress.ofLiteral("127.0.0.2"));

    assertThat(resolver.hasMoved(address)).isTrue();
  }
}
