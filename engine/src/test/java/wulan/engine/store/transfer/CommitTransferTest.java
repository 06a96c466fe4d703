package wulan.engine.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engineapi.store.StoreFile.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.file.SyncingStream;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.network.ByteChunk;

/** The block checksums of a file, from its writer to the receiver of a commit. */
class CommitTransferTest {
  private static final String NAME = "values-1";

  @TempDir Path root;
  private StoreDirectory source;
  private Path sourcePath;
  private ShardDirectory target;

  @BeforeEach
  void createDirectories() throws IOException {
    source = new StoreDirectory(Files.createDirectory(root.resolve("source")));
    sourcePath = source.getPath().resolve(NAME);
    target = new ShardDirectory(root.resolve("target"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_531, 65_532, 65_533, 65_535, 65_536, 65_537, 131_066, 200_000})
  void tableDetectsEveryCorruptRegion(int dataLength) throws IOException {
    long length = writeFile(dataLength).getFirst().length();
    assertThat(isIntact(length)).isTrue();

    for (long offset : new long[] {0, dataLength / 2, dataLength - 1, dataLength, length - 1}) {
      flipBit(sourcePath, offset);
      assertThat(isIntact(length)).as("corrupt at offset %d", offset).isFalse();
      flipBit(sourcePath, offset);
    }
    assertThat(isIntact(length - 1)).isFalse();
    assertThat(isIntact(length + 1)).isFalse();
  }

  @Test
  void sourceReturnsNoCorruptBlock() throws IOException {
    StoreFile file = writeFile(3 * BLOCK_BYTES).getFirst();
    flipBit(sourcePath, BLOCK_BYTES + 1);

    assertThat(VerifiedFiles.readBlocks(sourcePath, file, 0, BLOCK_BYTES).getLength())
        .isEqualTo(BLOCK_BYTES);
    assertThatThrownBy(() -> VerifiedFiles.readBlocks(sourcePath, file, 0, 2 * BLOCK_BYTES))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("offset 65536");
  }

  @Test
  void receiverResumesAtTheFirstBlockThatAPowerLossDamaged() throws IOException {
    StoreFile file = writeFile(5 * BLOCK_BYTES + 777).getFirst();
    receiveUpTo(file, 4 * BLOCK_BYTES);
    flipBit(target.getIncomingPath().resolve(NAME), 2 * BLOCK_BYTES + 5);

    assertThat(new CommitReceiver(target).getReceivedLength(file)).isEqualTo(2 * BLOCK_BYTES);

    receiveUpTo(file, file.length()).installCommit(List.of(file));
    assertThat(target.getIndexPath().resolve(NAME)).hasSameBinaryContentAs(sourcePath);
  }

  @Test
  void receiverKeepsThePrefixOfAFileThatHasGrown() throws IOException {
    List<StoreFile> commits = writeFile(2 * BLOCK_BYTES + 9, 2 * BLOCK_BYTES);
    receiveUpTo(commits.getFirst(), commits.getFirst().length());
    StoreFile grown = commits.getLast();

    assertThat(new CommitReceiver(target).getReceivedLength(grown)).isEqualTo(2 * BLOCK_BYTES);

    receiveUpTo(grown, grown.length()).installCommit(List.of(grown));
    assertThat(target.getIndexPath().resolve(NAME)).hasSameBinaryContentAs(sourcePath);
  }

  @Test
  void receiverNeverWritesThroughALinkToTheOldStore() throws IOException {
    List<StoreFile> commits = writeFile(2 * BLOCK_BYTES + 9, 2 * BLOCK_BYTES);
    StoreFile first = commits.getFirst();
    receiveUpTo(first, first.length()).installCommit(List.of(first));
    assertThat(new CommitReceiver(target).getReceivedLength(first)).isEqualTo(first.length());

    receiveUpTo(commits.getLast(), commits.getLast().length());

    assertThat(target.getIndexPath().resolve(NAME)).hasSize(first.length());
  }

  /** Appends each part with a table, and describes each of these prefixes. */
  private List<StoreFile> writeFile(int... partLengths) throws IOException {
    StoreFile[] prefixes = new StoreFile[partLengths.length];
    try (SyncingStream stream = new SyncingStream(source, NAME)) {
      for (int index = 0; index < partLengths.length; index++) {
        byte[] bytes = new byte[partLengths[index]];
        new Random(index).nextBytes(bytes);
        stream.write(bytes);
        stream.writeChecksumTable();
        prefixes[index] = VerifiedFiles.describeFile(source, NAME, stream.getLength(), _ -> {});
      }
    }
    return List.of(prefixes);
  }

  private boolean isIntact(long length) throws IOException {
    StoreFile file = VerifiedFiles.describeFile(source, NAME, length, _ -> {});
    return VerifiedFiles.measureIntactLength(source, file, _ -> {}) == length;
  }

  private CommitReceiver receiveUpTo(StoreFile file, long endOffset) throws IOException {
    CommitReceiver receiver = new CommitReceiver(target);
    for (long offset; (offset = receiver.getReceivedLength(file)) < endOffset; ) {
      ByteChunk chunk = VerifiedFiles.readBlocks(sourcePath, file, offset, 2 * BLOCK_BYTES);
      receiver.writeChunk(file, offset, chunk.bytes());
      chunk.releaseBuffer();
    }
    return receiver;
  }

  private static void flipBit(Path path, long offset) throws IOException {
    byte flipped = (byte) (Files.readAllBytes(path)[(int) offset] ^ 1);
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {flipped}), offset);
    }
  }
}
