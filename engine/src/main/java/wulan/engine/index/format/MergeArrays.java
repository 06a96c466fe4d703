package wulan.engine.index.format;

/**
 * Arrays with an element for each document of a merge's result, and one more. The {@link
 * PostingBuffer} and the {@link ColumnBuffer} use them in turn.
 */
@SuppressWarnings("ArrayRecordComponent") // They are scratch memory, and never compared.
record MergeArrays(int[] docs, int[] counts, long[] values, long[] spareValues) {
  static MergeArrays allocateArrays(int maxDoc) {
    int length = maxDoc + 1;
    return new MergeArrays(new int[length], new int[length], new long[length], new long[length]);
  }

  int getMaxDoc() {
    return docs.length - 1;
  }
}
