package wulan.engine.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.network.ByteChunk;

class CopyIoTest {
  @TempDir Path directory;

  @Test
  void copiesAlignedAndUnalignedRanges() throws IOException {
    byte[] content = new byte[3 * 65_536 + 4096 + 777];
    new Random(1).nextBytes(content);
    Path path = directory.resolve("file");
    for (int offset = 0; offset < content.length; offset += 65_536) {
      ByteChunk chunk = ByteChunk.allocateChunk(Math.min(65_536, content.length - offset));
      CopyIo.writeRange(
          path, offset, chunk.bytes().put(0, content, offset, chunk.getLength()), false);
      chunk.releaseBuffer();
    }
    assertThat(path).hasBinaryContent(content);
    for (int offset : new int[] {0, 13, 65_536, 131_071, content.length - 5, content.length}) {
      int length = Math.min(131_072, content.length - offset);
      assertThat(CopyIo.readRange(path, offset, length).bytes())
          .isEqualTo(ByteBuffer.wrap(content, offset, length));
    }
    assertThatThrownBy(() -> CopyIo.readRange(path, 0, content.length + 1))
        .isInstanceOf(EOFException.class);
  }

  /**
   * The JDK caches a temporary buffer for each thread, so the leak needs several to be reliable.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  void directWritesLeakNoNativeMemory() throws Exception {
    ByteBuffer chunk = ByteBuffer.allocate(1 << 20);
    long startBytes = readAnonymousBytes();
    try (ExecutorService threads = Executors.newThreadPerTaskExecutor(Thread::new)) {
      for (int thread = 0; thread < 40; thread++) {
        threads
            .submit(
                () -> {
                  for (int i = 0; i < 12; i++) {
                    CopyIo.writeRange(directory.resolve("file"), 0, chunk, false);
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
