package wulan.engine.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class CopyIoTest {
  @TempDir Path directory;

  @Test
  void copiesAlignedAndUnalignedRangesWhenMemoryIsLow() throws IOException {
    CopyIo io = new CopyIo(() -> true);
    byte[] content = new byte[3 * 65_536 + 777];
    new Random(1).nextBytes(content);
    Path path = directory.resolve("file");
    for (int offset = 0; offset < content.length; offset += 65_536) {
      io.writeRange(
          path,
          offset,
          Arrays.copyOfRange(content, offset, Math.min(content.length, offset + 65_536)));
    }
    for (int offset : new int[] {0, 13, 65_536, 131_071, content.length - 5, content.length}) {
      assertThat(io.readRange(path, offset, 131_072))
          .isEqualTo(
              Arrays.copyOfRange(content, offset, Math.min(content.length, offset + 131_072)));
    }
  }

  /**
   * The JDK caches a temporary buffer for each thread, so the leak needs several to be reliable.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  void directWritesLeakNoNativeMemory() throws Exception {
    CopyIo io = new CopyIo(() -> true);
    byte[] chunk = new byte[256 << 10];
    long startBytes = readAnonymousBytes();
    try (ExecutorService threads = Executors.newThreadPerTaskExecutor(Thread::new)) {
      for (int thread = 0; thread < 40; thread++) {
        threads
            .submit(
                () -> {
                  for (int i = 0; i < 50; i++) {
                    io.writeRange(directory.resolve("file"), 0, chunk);
                  }
                  return null;
                })
            .get();
      }
    }
    assertThat(readAnonymousBytes() - startBytes).isLessThan(128 << 20);
  }

  private static long readAnonymousBytes() throws IOException {
    return 1024
        * Long.parseLong(
            Files.readString(Path.of("/proc/self/status"))
                .replaceAll("(?s).*RssAnon:\\s*(\\d+).*", "$1"));
  }
}
