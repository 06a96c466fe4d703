package wulan.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class NonBlockingLogStreamTest {
  @Test
  void blockedTargetBlocksNoWriterAndCostsOnlyTheLinesBeyondTheLimit() throws IOException {
    Semaphore permits = new Semaphore(0);
    ByteArrayOutputStream target =
        new ByteArrayOutputStream() {
          @Override
          public void write(byte[] bytes) {
            permits.acquireUninterruptibly();
            write(bytes, 0, bytes.length);
          }
        };
    NonBlockingLogStream stream = NonBlockingLogStream.startStream(target, 14);

    for (int number = 0; number < 5; number++) {
      stream.write(("line " + number + "\n").getBytes(UTF_8));
    }
    stream.awaitDrain(Duration.ofMillis(1));
    permits.release(100);
    stream.awaitDrain(Duration.ofMinutes(5));
    stream.write("line 5\n".getBytes(UTF_8));
    stream.awaitDrain(Duration.ofMinutes(5));

    assertThat(target.toString(UTF_8).lines())
        .containsExactly(
            "line 0",
            "line 1",
            "dropped 3 log lines, because standard error was blocked",
            "line 5");
  }
}
