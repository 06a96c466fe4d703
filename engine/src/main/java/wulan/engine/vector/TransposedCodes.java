package wulan.engine.vector;

/**
 * Codes with one array for each of their parts, which makes a scan of all of them several times
 * faster. Immutable.
 */
final class TransposedCodes {
  /** By word and then by code, with zeros up to {@link #getPaddedCount}. */
  final long[][] words;

  final float[] scales;
  final float[] bitCounts;

  TransposedCodes(CodeEncoder encoder, float[][] rotatedVectors) {
    int bitWords = encoder.getCenter().length / Long.SIZE;
    int padding = DistanceKernels.PADDING_WORDS;
    words = new long[bitWords][padding * Math.ceilDiv(rotatedVectors.length, padding)];
    scales = new float[rotatedVectors.length];
    bitCounts = new float[rotatedVectors.length];
    long[] code = new long[bitWords + CodeEncoder.TERM_WORDS];
    for (int i = 0; i < rotatedVectors.length; i++) {
      encoder.encodeRotated(rotatedVectors[i], code, 0);
      for (int word = 0; word < bitWords; word++) {
        words[word][i] = code[word];
      }
      scales[i] = Float.intBitsToFloat((int) code[bitWords]);
      bitCounts[i] = (int) code[bitWords + 1];
    }
  }

  int getPaddedCount() {
    return words[0].length;
  }
}
