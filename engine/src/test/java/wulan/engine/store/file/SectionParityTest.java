package wulan.engine.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.disk.CorruptDataException;

class SectionParityTest {
  private static final FileFormat FORMAT = new FileFormat("Test", 1);
  private static final String NAME = "data";

  @TempDir Path root;
  private final byte[] expected = new byte[4 * Section.BLOCK_BYTES + 100];

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void restoresTwoAdjacentBlocks(int firstIndex) throws IOException {
    try (BlockFile file = openWithCorruptBlocks(firstIndex, firstIndex + 1)) {
      byte[] actual = new byte[expected.length];
      file.getSection(NAME).openInput().readBytes(actual, 0, actual.length);

      assertThat(actual).isEqualTo(expected);
      assertThat(file.getDamage()).contains("checksum");
    }
  }

  @Test
  void reportsTwoCorruptBlocksOfOneParityBlock() throws IOException {
    try (BlockFile file = openWithCorruptBlocks(0, 2)) {
      assertThatThrownBy(file::verifySections).isInstanceOf(CorruptDataException.class);
    }
  }

  private BlockFile openWithCorruptBlocks(int... blockIndexes) throws IOException {
    new Random(1).nextBytes(expected);
    StoreDirectory directory = new StoreDirectory(root);
    try (BlockFileWriter writer = new BlockFileWriter(directory, NAME, FORMAT)) {
      try (IndexOutput section = writer.createSectionWithParity(NAME)) {
        section.writeBytes(expected, expected.length);
      }
      long _ = writer.finishFile(new byte[0], length -> length);
    }
    byte[] content = Files.readAllBytes(root.resolve(NAME));
    for (int blockIndex : blockIndexes) {
      content[FORMAT.getHeaderLength() + blockIndex * Section.BLOCK_BYTES] ^= 1;
    }
    Files.write(root.resolve(NAME), content);
    ReadableFile file = new ReadableFile(directory, NAME);
    return new BlockFile(
        file, BlockFile.readContents(file).sections(), new BlockCache(Long.MAX_VALUE), _ -> {});
  }
}
