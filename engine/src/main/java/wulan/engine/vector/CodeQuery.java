package wulan.engine.vector;

import java.util.Arrays;
import wulan.state.mapping.VectorFormat;
import wulan.state.mapping.VectorFormat.Space;

/**
 * Estimates the {@linkplain VectorScorer similarities} of one query from the codes of a {@link
 * CodeEncoder}. The query's residual is quantized to 4 bits. Used by one thread.
 */
final class CodeQuery {
  private static final int MAX_LEVEL = 15;

  /** Exceeds the rounding errors of a similarity, relative to the squared lengths. */
  private static final float ROUNDING_MARGIN = 1e-6f;

  /** Exceeds them in the worst case, that of a sum of 2^14 floats. */
  private static final double MAX_ROUNDING_ERROR = 0x1p-8;

  private final Space space;
  private final int codeWords;
  private final float[] residual;
  private final long[] planes;
  private final int[] products;

  // The product of a code's signs and the residual is a linear function of two integers.
  private float productFactor;
  private float bitCountFactor;
  private float signConstant;

  private float errorFactor;
  private float similarityConstant;

  // For proven bounds.
  private double residualLength;
  private double squaredLengthSum;

  /** {@code maxCount} is the most codes of one call. */
  CodeQuery(VectorFormat format, int maxCount) {
    space = format.space();
    codeWords = CodeEncoder.getCodeWords(format);
    residual = new float[Rotation.getLength(format.dimension())];
    int paddingWords = DistanceKernels.PADDING_WORDS;
    planes = new long[4 * paddingWords * Math.ceilDiv(residual.length / Long.SIZE, paddingWords)];
    products = new int[maxCount];
  }

  /**
   * Prepares for the codes with {@code center}.
   *
   * @param query a result of {@link CodeEncoder#rotateVector}
   * @param deviationCount the standard deviations that are added to each estimate
   */
  void bindQuery(float[] query, float[] center, float deviationCount) {
    float min = Float.POSITIVE_INFINITY;
    float max = Float.NEGATIVE_INFINITY;
    for (int i = 0; i < residual.length; i++) {
      residual[i] = query[i] - center[i];
    }
    for (float value : residual) {
      min = value < min ? value : min;
      max = value > max ? value : max;
    }
    float step = Math.max((max - min) / MAX_LEVEL, Float.MIN_NORMAL);
    if (min < 0 && max > 0) {
      // With a level at 0, the components that no vector uses have no rounding error. They all have
      // one sign bit, so their errors would add up.
      min = step * (float) Math.rint(min / step);
    }
    long levelSum = quantizeResidual(min, 1 / step);
    productFactor = 2 * step;
    bitCountFactor = 2 * min;
    signConstant = -(min * residual.length + step * levelSum);

    DistanceKernels kernels = DistanceKernels.INSTANCE;
    float squaredLength = kernels.computeProduct(residual, residual);
    // The rounding to levels adds a variance of step^2 / 12 to each component.
    errorFactor =
        deviationCount * (float) Math.sqrt(squaredLength + step * step * residual.length / 4);
    similarityConstant =
        switch (space) {
          case L2 -> -squaredLength / 2;
          case COSINESIMIL -> 1 - squaredLength / 2;
          case INNERPRODUCT -> kernels.computeProduct(query, center);
        };
    squaredLengthSum = (double) kernels.computeProduct(query, query) + squaredLength;
    residualLength = Math.sqrt(squaredLength);
    similarityConstant += (float) (ROUNDING_MARGIN * squaredLengthSum);
  }

  /** Fills {@link #planes}, and returns the sum of the levels. */
  private long quantizeResidual(float min, float levelsPerUnit) {
    int planeWords = planes.length / 4;
    Arrays.fill(planes, 0);
    long levelSum = 0;
    for (int start = 0; start < residual.length; start += 16) {
      long levels = 0;
      for (int i = 0; i < 16; i++) {
        // The addition leaves the nearest integer in the low bits of the mantissa.
        float exactLevel = (residual[start + i] - min) * levelsPerUnit;
        float level =
            (exactLevel < 0 ? 0 : exactLevel > MAX_LEVEL ? MAX_LEVEL : exactLevel) + 0x1p23f;
        levels |= (long) (Float.floatToRawIntBits(level) & MAX_LEVEL) << (4 * i);
      }
      for (int plane = 0; plane < 4; plane++) {
        long bits = Long.compress(levels, 0x1111_1111_1111_1111L << plane);
        planes[plane * planeWords + start / Long.SIZE] |= bits << (start % Long.SIZE);
        levelSum += (long) Long.bitCount(bits) << plane;
      }
    }
    return levelSum;
  }

  /** Sets {@code bounds[i]} to the estimate for code {@code i}, plus its deviations. */
  void computeBounds(long[] codes, int count, float[] bounds) {
    DistanceKernels.INSTANCE.multiplyCodes(codes, codeWords, count, planes, products);
    for (int i = 0; i < count; i++) {
      long scaleAndOffset = codes[(i + 1) * codeWords - 2];
      long bitCountAndError = codes[(i + 1) * codeWords - 1];
      float signProduct =
          productFactor * products[i] + bitCountFactor * (int) bitCountAndError + signConstant;
      bounds[i] =
          Float.intBitsToFloat((int) scaleAndOffset) * signProduct
              + (Float.intBitsToFloat((int) (scaleAndOffset >>> Integer.SIZE)) + similarityConstant)
              + Float.intBitsToFloat((int) (bitCountAndError >>> Integer.SIZE)) * errorFactor;
    }
  }

  /**
   * Sets {@code bounds[i]} to a similarity that the vector of code {@code i} cannot exceed.
   *
   * <p>For a residual {@code r} with the signs {@code s}, and the query's residual {@code q}, the
   * product is {@code scale * s.q + (r - scale * s).q}. The quantization changes {@code s.q} by at
   * most half a step for each component. The length of {@code r - scale * s} is below the code's
   * error times the root of the component count, which bounds the second term by the Cauchy-Schwarz
   * inequality. The length of {@code r} is at most {@code scale} times that root.
   */
  void computeProvenBounds(long[] codes, int count, float[] bounds) {
    computeBounds(codes, count, bounds);
    double maxQuantizationError = productFactor / 4.0 * residual.length;
    double maxDeviation = Math.sqrt(residual.length) * residualLength;
    for (int i = 0; i < count; i++) {
      double scale = Float.intBitsToFloat((int) codes[(i + 1) * codeWords - 2]);
      double error = Float.intBitsToFloat((int) (codes[(i + 1) * codeWords - 1] >>> Integer.SIZE));
      double bound =
          bounds[i]
              - error * errorFactor
              + scale * maxQuantizationError
              + (error + Math.sqrt(MAX_ROUNDING_ERROR) * scale) * maxDeviation
              + MAX_ROUNDING_ERROR * (squaredLengthSum + scale * scale * residual.length);
      bounds[i] = Double.isFinite(bound) ? (float) bound : Float.POSITIVE_INFINITY;
    }
  }

  /** Sets {@code estimates[i]} to the estimated product of the residuals, for code {@code i}. */
  void estimateProducts(TransposedCodes codes, long[] scratch, float[] estimates) {
    DistanceKernels.INSTANCE.multiplyTransposed(codes.words, planes, scratch);
    for (int i = 0; i < estimates.length; i++) {
      estimates[i] = (int) scratch[i];
    }
    for (int i = 0; i < estimates.length; i++) {
      estimates[i] =
          codes.scales[i]
              * (productFactor * estimates[i] + bitCountFactor * codes.bitCounts[i] + signConstant);
    }
  }
}
