package wulan.engine.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;

class BlockFileTest {
  private static final FileFormat FORMAT = new FileFormat("Test", 1);
  private static final int BLOCK_BYTES = Section.BLOCK_BYTES;

  @TempDir Path path;

  private final List<IOException> failures = new ArrayList<>();
  private BlockCache cache = new BlockCache(1 << 30);

  @Test
  void readsEverySectionAcrossBlockBoundariesAndLoadsOnlyTheRequestedBlocks() throws IOException {
    byte[][] contents = writeFile(0, 1, BLOCK_BYTES, 3 * BLOCK_BYTES + 5);
    try (BlockFile file = openFile(new StoreDirectory(path))) {
      IndexInput input = file.getSection("3").openInput();
      input.seek(BLOCK_BYTES - 3);
      assertThat(input.readLong())
          .isEqualTo(
              ByteBuffer.wrap(contents[3]).order(ByteOrder.LITTLE_ENDIAN).getLong(BLOCK_BYTES - 3));
      assertThat(cache.getHeldBytes()).isEqualTo(2L * BLOCK_BYTES);
      for (int index = 0; index < contents.length; index++) {
        assertThat(readRange(file.getSection("" + index), 0, contents[index].length))
            .isEqualTo(contents[index]);
      }
    }
    assertThat(cache.getHeldBytes()).isZero();
  }

  @Test
  void keepsALoadedBlockIntactAndRefusesOneThatIsCorruptOnItsFirstRead() throws IOException {
    byte[] content = writeFile(2 * BLOCK_BYTES)[0];
    try (BlockFile file = openFile(new StoreDirectory(path))) {
      Section section = file.getSection("0");
      readRange(section, 0, 1);
      Files.write(path.resolve("file"), new byte[BLOCK_BYTES + 4096], StandardOpenOption.WRITE);

      assertThat(readRange(section, 0, BLOCK_BYTES)).isEqualTo(Arrays.copyOf(content, BLOCK_BYTES));
      assertThat(failures).isEmpty();
      assertThatThrownBy(() -> readRange(section, BLOCK_BYTES - 1, 2))
          .isInstanceOf(UncheckedIOException.class)
          .hasCauseInstanceOf(CorruptDataException.class);
      assertThat(failures).hasSize(1);
      assertThatThrownBy(file::verifySections).hasMessageContaining("offset 13 ");
    }
  }

  @Test
  void doesNotReportAReadErrorAsCorruption() throws IOException {
    writeFile(2 * BLOCK_BYTES);
    StoreDirectory failing =
        new StoreDirectory(path) {
          @Override
          public int readFile(String name, FileChannel channel, ByteBuffer target, long offset)
              throws IOException {
            if (offset < BLOCK_BYTES) {
              throw new IOException("Input/output error");
            }
            return super.readFile(name, channel, target, offset);
          }
        };
    try (BlockFile file = openFile(failing)) {
      assertThatThrownBy(() -> file.getSection("0").openInput().readByte())
          .isInstanceOf(ReadFailedException.class)
          .hasMessageContaining("Input/output error");
      assertThat(failures).hasSize(1);
    }
  }

  @Test
  void refusesATableOfContentsOnlyIfBothCopiesAreCorrupt() throws IOException {
    byte[] expected = writeFile(100)[0];
    byte[] intact = Files.readAllBytes(path.resolve("file"));
    int startOffset = FORMAT.getHeaderLength() + 100 + BlockFile.PADDING_BYTES;
    int copyLength = (intact.length - Integer.BYTES - startOffset - BlockFile.PADDING_BYTES) / 2;
    for (int offset = startOffset; offset < startOffset + copyLength; offset++) {
      byte[] corrupt = intact.clone();
      corrupt[offset + copyLength + BlockFile.PADDING_BYTES] ^= 4;
      Files.write(path.resolve("file"), corrupt);
      try (BlockFile file = openFile(new StoreDirectory(path))) {
        assertThat(readRange(file.getSection("0"), 0, 100)).isEqualTo(expected);
      }
      corrupt[offset] ^= 4;
      Files.write(path.resolve("file"), corrupt);
      try (ReadableFile file = new ReadableFile(new StoreDirectory(path), "file")) {
        assertThatThrownBy(() -> BlockFile.readContents(file))
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }

  @Test
  void staysWithinTheCapacityAndKeepsEvictedMemoryValidForItsReaders() throws IOException {
    int sectionLength = 16 * BLOCK_BYTES;
    cache = new BlockCache(16L * sectionLength);
    byte[][] contents = writeFile(IntStream.generate(() -> sectionLength).limit(48).toArray());
    try (BlockFile file = openFile(new StoreDirectory(path))) {
      SectionReader.runTask(() -> file.getSection("1").loadRange(0, sectionLength));
      List<MemorySegment> retained = new ArrayList<>();
      SectionReader.runTask(
          () -> {
            // Section 0 is incomplete, so this task takes a reference. It takes none to section 1.
            retained.add(file.getSection("0").loadRange(0, BLOCK_BYTES));
            retained.add(file.getSection("1").findMemory());
            readInOtherThreads(file, contents);

            assertThat(cache.getLoadedBytes()).isGreaterThan(64L * sectionLength);
            assertThat(retained.get(0).asSlice(0, BLOCK_BYTES).toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(Arrays.copyOf(contents[0], BLOCK_BYTES));
            assertThat(retained.get(1).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(contents[1]);
            assertThat(cache.getHeldBytes()).isLessThanOrEqualTo(28L * sectionLength);
          });

      // The slices are still reachable, so no garbage collection can have freed them.
      assertThat(retained).noneMatch(memory -> memory.scope().isAlive());
      assertThat(cache.getHeldBytes()).isLessThanOrEqualTo(17L * sectionLength);
    }
    assertThat(cache.getHeldBytes()).isZero();
  }

  @Test
  void taskKeepsOneImageOfASectionThatIsEvictedRepeatedly() throws IOException {
    int sectionLength = 16 * BLOCK_BYTES;
    cache = new BlockCache(sectionLength);
    byte[][] contents = writeFile(IntStream.generate(() -> sectionLength).limit(8).toArray());
    try (BlockFile file = openFile(new StoreDirectory(path))) {
      SectionReader.runTask(
          () -> {
            for (int round = 0; round < 5; round++) {
              assertThat(
                      file.getSection("0")
                          .loadRange(0, sectionLength)
                          .toArray(ValueLayout.JAVA_BYTE))
                  .isEqualTo(contents[0]);
              readInOtherThreads(file, contents);
            }
            assertThat(cache.getHeldBytes()).isLessThan(3L * sectionLength);
          });
    }
  }

  @Test
  void scanOfSlicesReadsPastAFullCache() throws IOException {
    int sectionLength = 64 * BLOCK_BYTES + 5;
    int sliceLength = BLOCK_BYTES / 3 * 4;
    cache = new BlockCache(16 * BLOCK_BYTES);
    byte[][] contents = writeFile(sectionLength, sectionLength);
    try (BlockFile file = openFile(new StoreDirectory(path))) {
      SectionReader.runTask(
          () -> {
            for (int start = 0; start < sectionLength; start += sliceLength) {
              int end = Math.min(sectionLength, start + sliceLength);
              for (int index = 0; index < contents.length; index++) {
                MemorySegment slice = file.getSection("" + index).readSlice(start, end - start);
                assertThat(slice.toArray(ValueLayout.JAVA_BYTE))
                    .isEqualTo(Arrays.copyOfRange(contents[index], start, end));
              }
            }
            assertThat(cache.getHeldBytes()).isLessThanOrEqualTo(cache.getCapacityBytes());
          });
    }
  }

  @Test
  void boundsTheMemoryOfATaskThatReadsManyTimesTheCapacity() {
    cache = new BlockCache(8 << 20);
    List<Section> sections = List.of(createPatternSection(150), createPatternSection(150));
    SectionReader.runTask(
        () -> {
          for (long offset = 0; offset < 150 << 20; offset += BLOCK_BYTES) {
            for (Section section : sections) {
              assertThat(section.loadRange(offset, 1).get(ValueLayout.JAVA_BYTE, offset))
                  .isEqualTo((byte) (offset / BLOCK_BYTES));
              assertThat(cache.getHeldBytes()).isLessThanOrEqualTo(41 << 20);
            }
          }
        });
    assertThat(cache.getLoadedBytes()).isEqualTo(300 << 20);
  }

  /** As a merge does, the task loads whole sections, each of which exceeds the capacity. */
  @Test
  void boundsTheBlocksOfATaskThatLoadsWholeSections() {
    cache = new BlockCache(1 << 20);
    SectionReader.runTask(
        () -> {
          for (int count = 0; count < 4; count++) {
            createPatternSection(20).loadRange(0, 20 << 20);
            assertThat(cache.getHeldBytes()).isLessThanOrEqualTo(65 << 20);
          }
        });
  }

  @Test
  void evictsMoreWhileBlockedTasksKeepEvictedMemory() {
    cache = new BlockCache(128 << 20);
    SectionReader.runTask(() -> readInBlockedTasks(3));
  }

  /** Each task reads nearly the capacity, and then waits for the next one. */
  private void readInBlockedTasks(int taskCount) {
    Section section = createPatternSection(120);
    for (long offset = 0; offset < section.getLength(); offset += BLOCK_BYTES) {
      section.loadRange(offset, 1);
      assertThat(cache.getHeldBytes()).isLessThanOrEqualTo(225 << 20);
    }
    if (taskCount > 1) {
      CompletableFuture.runAsync(
              () -> SectionReader.runTask(() -> readInBlockedTasks(taskCount - 1)),
              task -> new Thread(task).start())
          .join();
    }
  }

  /** Returns a section of which each block has the lowest byte of its index. */
  private Section createPatternSection(int mebibytes) {
    return new Section(
        "a pattern",
        (long) mebibytes << 20,
        cache,
        (blockIndex, target) -> MemorySegment.ofBuffer(target).fill((byte) blockIndex),
        false);
  }

  /** Reads every section four times, in four threads, and then once more in one. */
  private static void readInOtherThreads(BlockFile file, byte[][] contents) {
    for (int threadCount : List.of(4, 1)) {
      try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
        IntStream.range(0, threadCount * contents.length)
            .map(step -> step % contents.length)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () ->
                            assertThat(
                                    readRange(
                                        file.getSection("" + index), 0, contents[index].length))
                                .isEqualTo(contents[index]),
                        executor))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  @Test
  void preloadsAWholeSectionOnlyWhileTheCacheHasRoom() throws IOException {
    int sectionLength = (5 << 20) + 3;
    cache = new BlockCache(2L * sectionLength);
    byte[][] contents = writeFile(sectionLength, sectionLength);
    try (BlockFile file = openFile(new StoreDirectory(path))) {
      readRange(file.getSection("0"), BLOCK_BYTES, 1);

      file.preloadSections(_ -> true);

      MemorySegment memory = file.getSection("0").findMemory();
      assertThat(memory.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(contents[0]);
      assertThat(memory.address() % (2 << 20)).isZero();
      assertThat(file.getSection("1").findMemory()).isNull();
      assertThat(cache.getHeldBytes()).isEqualTo(sectionLength);
    }
  }

  @Test
  void evictsCachedFramesFirst() throws IOException {
    int sectionLength = 8 * BLOCK_BYTES;
    cache = new BlockCache(4L * sectionLength - 1);
    writeFile(sectionLength, sectionLength, sectionLength - BLOCK_BYTES, 2 * BLOCK_BYTES);
    try (BlockFile file = openFile(new StoreDirectory(path));
        ReadableFile raw = new ReadableFile(new StoreDirectory(path), "file");
        CachedFrames frames = new CachedFrames(raw, 5, 5 + sectionLength, cache)) {
      SectionReader.callTask(
          () -> {
            frames.preloadFrames();
            return frames;
          });
      ByteSource source = frames.findSource();
      assertThat(source.readBytes(100, 9)).isEqualTo(raw.readBytes(100, 9));
      readRange(file.getSection("0"), 0, sectionLength);
      readRange(file.getSection("1"), 0, sectionLength);
      readRange(file.getSection("2"), 0, sectionLength - BLOCK_BYTES);
      readRange(file.getSection("3"), 0, 2 * BLOCK_BYTES);

      assertThat(frames.findSource()).isNull();
      assertThat(source.readBytes(100, 9)).isEqualTo(raw.readBytes(100, 9));
      assertThat(cache.getHeldBytes()).isLessThanOrEqualTo(3L * sectionLength + BLOCK_BYTES);
      long loadedBytes = cache.getLoadedBytes();
      readRange(file.getSection("1"), 0, sectionLength);
      assertThat(cache.getLoadedBytes()).isEqualTo(loadedBytes);
    }
  }

  private static byte[] readRange(Section section, long offset, long length) {
    return SectionReader.callTask(
        () ->
            section
                .loadRange(offset, length)
                .asSlice(offset, length)
                .toArray(ValueLayout.JAVA_BYTE));
  }

  /** Writes sections of random bytes, named by their indexes, and returns their contents. */
  private byte[][] writeFile(int... lengths) throws IOException {
    byte[][] contents = new byte[lengths.length][];
    try (BlockFileWriter writer = new BlockFileWriter(new StoreDirectory(path), "file", FORMAT)) {
      for (int index = 0; index < lengths.length; index++) {
        contents[index] = new byte[lengths[index]];
        new Random(index).nextBytes(contents[index]);
        try (IndexOutput section = writer.createSection("" + index)) {
          section.writeBytes(contents[index], lengths[index]);
        }
      }
      writer.finishFile(new byte[] {7}, file -> file);
    }
    return contents;
  }

  private BlockFile openFile(StoreDirectory directory) throws IOException {
    ReadableFile file = new ReadableFile(directory, "file");
    return new BlockFile(file, BlockFile.readContents(file).sections(), cache, failures::add);
  }
}
