package wulan.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Both implementations agree with loops over single documents. */
class BlockKernelsTest {
  private static final int BLOCK_COUNT = 150;
  private static final int OFFSET = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemorySegment memory = MemorySegment.ofArray(new byte[OFFSET + 128 * BLOCK_COUNT]);

  static Stream<BlockKernels> listKernels() {
    return Stream.of(new ScalarKernels(), BlockKernels.INSTANCE);
  }

  @ParameterizedTest
  @MethodSource("listKernels")
  void listsAndCombinesWords(BlockKernels kernels) {
    for (int round = 0; round < 200; round++) {
      long[] bitmap = generateWords();
      MemorySegment.copy(bitmap, 0, memory, ScalarKernels.WORD, OFFSET, BLOCK_COUNT);
      long[] words = generateWords();
      int start = random.nextInt(BLOCK_COUNT);
      int end = random.nextInt(start, BLOCK_COUNT + 1);
      int[] blocks = new int[end - start + BlockKernels.LIST_PADDING];
      assertThat(Arrays.copyOf(blocks, kernels.listBlocks(words, start, end, blocks)))
          .isEqualTo(IntStream.range(start, end).filter(block -> words[block] != 0).toArray());
      long[] intersection = words.clone();
      kernels.intersectWords(intersection, start, end, memory, OFFSET);
      long[] difference = words.clone();
      kernels.intersectArray(
          difference, start, end, Arrays.copyOfRange(bitmap, start, end), start, -1L);
      long[] union = words.clone();
      kernels.unionWords(union, start, end, memory, OFFSET);
      for (int block = 0; block < BLOCK_COUNT; block++) {
        boolean isInside = block >= start && block < end;
        assertThat(intersection[block]).isEqualTo(words[block] & (isInside ? bitmap[block] : -1));
        assertThat(difference[block]).isEqualTo(words[block] & (isInside ? ~bitmap[block] : -1));
        assertThat(union[block]).isEqualTo(words[block] | (isInside ? bitmap[block] : 0));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listKernels")
  void comparesCodes(BlockKernels kernels) {
    int[] choices = {0, 1, 2, 3, 255, 256, 16_384, 32_765, 32_766, 32_767};
    int[] codes = random.ints(64L * BLOCK_COUNT, 0, choices.length).map(i -> choices[i]).toArray();
    for (int doc = 0; doc < codes.length; doc++) {
      memory.set(ValueLayout.JAVA_SHORT_UNALIGNED, OFFSET + 2L * doc, (short) codes[doc]);
    }
    int[] blocks = IntStream.range(0, BLOCK_COUNT / 2).map(i -> 2 * i + 1).toArray();
    for (int min : choices) {
      long[] docs = generateWords();
      long[] equal = new long[blocks.length];
      assertThat(kernels.countLowerCodes(memory, OFFSET, blocks, blocks.length, min, docs, equal))
          .isEqualTo(
              IntStream.range(0, blocks.length)
                  .map(i -> Long.bitCount(docs[i] & matchDocs(blocks[i], doc -> codes[doc] < min)))
                  .sum());
      for (int i = 0; i < blocks.length; i++) {
        assertThat(equal[i]).isEqualTo(docs[i] & matchDocs(blocks[i], doc -> codes[doc] == min));
      }
      for (int max : Arrays.stream(choices).filter(code -> code >= min).toArray()) {
        long[] candidates = generateWords();
        long[] words = candidates.clone();
        long[] edges = new long[blocks.length];
        kernels.matchCodes(memory, OFFSET, blocks, blocks.length, min, max, words, edges);
        for (int i = 0; i < blocks.length; i++) {
          assertThat(words[i])
              .isEqualTo(
                  candidates[i]
                      & matchDocs(blocks[i], doc -> codes[doc] >= min && codes[doc] <= max));
          assertThat(edges[i])
              .isEqualTo(
                  candidates[i]
                      & matchDocs(blocks[i], doc -> codes[doc] == min || codes[doc] == max));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listKernels")
  void comparesBytes(BlockKernels kernels) {
    int[] values = random.ints(64L * BLOCK_COUNT, 0, 256).toArray();
    for (int doc = 0; doc < values.length; doc++) {
      memory.set(ValueLayout.JAVA_BYTE, (long) OFFSET + doc, (byte) values[doc]);
    }
    int[] blocks = IntStream.range(0, BLOCK_COUNT).toArray();
    for (int round = 0; round < 256; round++) {
      int min = round;
      int max = random.nextInt(min, 256);
      long[] candidates = generateWords();
      long[] words = candidates.clone();
      kernels.matchBytes(memory, OFFSET, blocks, blocks.length, min, max, words);
      for (int block : blocks) {
        assertThat(words[block])
            .isEqualTo(
                candidates[block]
                    & matchDocs(block, doc -> values[doc] >= min && values[doc] <= max));
      }
    }
  }

  /** The circle crosses the date line. Many rounds let the optimizing compiler take over. */
  @ParameterizedTest
  @MethodSource("listKernels")
  void comparesPoints(BlockKernels kernels) {
    PlanarCircle circle = PlanarCircle.projectCircle(-40, 179.9, 50_000);
    long[] points = new long[16 * BLOCK_COUNT];
    for (int doc = 0; doc < points.length; doc++) {
      int bound = doc % 10 == 0 ? Integer.MAX_VALUE : 1 << 23;
      points[doc] =
          (long) (circle.latitude() + random.nextInt(-bound, bound)) << Integer.SIZE
              | Integer.toUnsignedLong(circle.longitude() + random.nextInt(-bound, bound));
    }
    MemorySegment.copy(points, 0, memory, ScalarKernels.WORD, OFFSET, points.length);
    int[] blocks = IntStream.range(0, points.length / 64).toArray();
    long[] candidates = Arrays.copyOf(generateWords(), blocks.length);
    long[] expectedWords = new long[blocks.length];
    long[] expectedEdges = new long[blocks.length];
    for (int block : blocks) {
      expectedWords[block] =
          candidates[block]
              & matchDocs(
                  block, doc -> circle.computeSquaredDistance(points[doc]) <= circle.outerLimit());
      expectedEdges[block] =
          expectedWords[block]
              & matchDocs(
                  block, doc -> circle.computeSquaredDistance(points[doc]) > circle.innerLimit());
    }
    assertThat(Arrays.stream(expectedEdges).anyMatch(word -> word != 0)).isTrue();
    for (int round = 0; round < 5_000; round++) {
      long[] words = candidates.clone();
      long[] edges = new long[blocks.length];
      kernels.matchCircle(memory, OFFSET, blocks, blocks.length, circle, words, edges);
      assertThat(words).isEqualTo(expectedWords);
      assertThat(edges).isEqualTo(expectedEdges);
    }
  }

  /** Returns words that are empty, or have one bit, or random ones. */
  private long[] generateWords() {
    return random
        .ints(BLOCK_COUNT, 0, 3)
        .mapToLong(kind -> kind == 0 ? 0 : kind == 1 ? 1L << random.nextInt(64) : random.nextLong())
        .toArray();
  }

  private static long matchDocs(int block, IntPredicate predicate) {
    return IntStream.range(64 * block, 64 * block + 64)
        .filter(predicate)
        .mapToLong(doc -> 1L << doc)
        .sum();
  }
}
