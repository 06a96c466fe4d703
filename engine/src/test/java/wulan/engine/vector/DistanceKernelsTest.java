package wulan.engine.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.state.mapping.VectorFormat;

/** The kernels of this processor against those in plain Java, and the bytes of a stored code. */
class DistanceKernelsTest {
  private static final DistanceKernels PLAIN = new DistanceKernels();
  private static final DistanceKernels ACTUAL = DistanceKernels.INSTANCE;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 15, 16, 100, 384, 1537})
  void computesEqualFloatsBitForBit(int dimension) {
    float[] left = createVector(dimension);
    float[] right = createVector(dimension);
    assertThat(ACTUAL.computeProduct(left, right)).isEqualTo(PLAIN.computeProduct(left, right));
    assertThat(ACTUAL.computeSquaredDistance(left, right))
        .isEqualTo(PLAIN.computeSquaredDistance(left, right));

    byte[] bytes = new byte[dimension];
    random.nextBytes(bytes);
    ACTUAL.scaleBytes(MemorySegment.ofArray(bytes), 0.3f, left);
    PLAIN.scaleBytes(MemorySegment.ofArray(bytes), 0.3f, right);
    assertThat(left).isEqualTo(right);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8, 9, 10, 14, 26})
  void gathersAndMultipliesCodes(int codeWords) {
    int[] rows = {0, 3, 4, 9};
    int padding = DistanceKernels.PADDING_WORDS;
    MemorySegment memory = MemorySegment.ofArray(random.longs(10L * codeWords + padding).toArray());
    long[] expectedCodes = new long[rows.length * codeWords];
    long[] codes = new long[expectedCodes.length + padding];
    PLAIN.gatherCodes(memory, 0, codeWords, rows, rows.length, expectedCodes);
    ACTUAL.gatherCodes(memory, 0, codeWords, rows, rows.length, codes);
    assertThat(codes).startsWith(expectedCodes);

    int bitWords = codeWords - CodeEncoder.TERM_WORDS;
    int planeWords = padding * Math.ceilDiv(bitWords, padding);
    long[] planes = new long[4 * planeWords];
    Arrays.setAll(planes, i -> i % planeWords < bitWords ? random.nextLong() : 0);
    int[] expectedProducts = new int[rows.length];
    int[] products = {7, 7, 7, 7};
    PLAIN.multiplyCodes(codes, codeWords, rows.length, planes, expectedProducts);
    ACTUAL.multiplyCodes(codes, codeWords, rows.length, planes, products);
    assertThat(products).isEqualTo(expectedProducts);

    long[][] words = new long[bitWords][padding];
    for (int i = 0; i < bitWords * rows.length; i++) {
      words[i % bitWords][i / bitWords] = codes[i / bitWords * codeWords + i % bitWords];
    }
    for (DistanceKernels kernels : List.of(PLAIN, ACTUAL)) {
      long[] transposedProducts = random.longs(padding).toArray();
      kernels.multiplyTransposed(words, planes, transposedProducts);
      assertThat(transposedProducts).startsWith(Arrays.stream(products).asLongStream().toArray());
    }
  }

  @Test
  void rotatesWithoutChangingProducts() {
    float[] left = createVector(100);
    float[] right = createVector(100);
    float[] rotatedLeft = new float[128];
    float[] rotatedRight = new float[128];
    Rotation.getRotation(100).rotateVector(left, rotatedLeft, new float[128]);
    Rotation.getRotation(100).rotateVector(right, rotatedRight, new float[128]);

    assertThat(PLAIN.computeProduct(rotatedLeft, rotatedRight))
        .isCloseTo(PLAIN.computeProduct(left, right), within(1e-4f));
  }

  /** Segment files hold these words, so a change of the expected values changes the format. */
  @Test
  void keepsTheStoredFormOfACode() {
    VectorFormat format =
        new VectorFormat(100, VectorFormat.Space.INNERPRODUCT, VectorFormat.Encoding.FLOAT);
    long[] code = new long[CodeEncoder.getCodeWords(format)];
    byte[] row = VectorRows.encodeRow(format, createVector(100));
    new CodeEncoder(format, createVector(128)).encodeRow(MemorySegment.ofArray(row), code, 0);

    assertThat(code)
        .containsExactly(
            -5151399189590398299L,
            289245568235354252L,
            -4466563702406547422L,
            4543616078185496635L);
  }

  private float[] createVector(int dimension) {
    float[] vector = new float[dimension];
    for (int i = 0; i < dimension; i++) {
      vector[i] = random.nextFloat() * 2 - 1;
    }
    return vector;
  }
}
