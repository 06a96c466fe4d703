package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.server.launcher.ClusterOptions.TRANSPORT_PORT_OFFSET;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  @Test
  void concurrentAllocatorsShareNoPortThatIsStillUnbound() throws IOException {
    List<Integer> ports = new ArrayList<>();
    try (PortAllocator first = new PortAllocator();
        PortAllocator second = new PortAllocator()) {
      for (int i = 0; i < 200; i++) {
        int port = (i % 2 == 0 ? first : second).allocateRange(1);
        ports.addAll(List.of(port, port + TRANSPORT_PORT_OFFSET));
      }
    }

    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void allocatesNoEphemeralPort() throws IOException {
    try (PortAllocator allocator = new PortAllocator()) {
      for (int i = 0; i < 13_000; i++) {
        assertThat(allocator.allocateRange(1) + TRANSPORT_PORT_OFFSET)
            .isLessThan(FIRST_EPHEMERAL_PORT);
      }
    }
  }
}
