package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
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
          Arrays.copyOfRange(content, offset, Math.min(content.length, offset + 65_536)),
          false);
    }
    for (int offset : new int[] {0, 13, 65_536, 131_071, content.length - 5, content.length}) {
      assertThat(io.readRange(path, offset, 131_072))
          .isEqualTo(
              Arrays.copyOfRange(content, offset, Math.min(content.length, offset + 131_072)));
    }
  }
}
