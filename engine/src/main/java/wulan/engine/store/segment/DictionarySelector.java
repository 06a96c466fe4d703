package wulan.engine.store.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the dictionary of a new segment. A segment normally takes that of the store's oldest
 * segment, so that a head is compressed once and training is rare.
 */
final class DictionarySelector {
  /** A dictionary, and the number of heads that it was trained on. */
  record Selection(HeadDictionary dictionary, int sampleCount) {}

  /** Below this length of all heads, a dictionary would take about what it saves. */
  private static final long MIN_HEAD_BYTES = 64 << 10;

  private static final int MAX_SAMPLE_COUNT = 2048;

  /** A dictionary is replaced when this many times its samples are available. */
  private static final int RETRAINING_FACTOR = 4;

  private DictionarySelector() {}

  /** Returns null if the heads of {@code inputs} are to stay uncompressed. */
  static @Nullable Selection selectDictionary(
      List<SegmentView> olderSegments, List<SegmentView> inputs) throws IOException {
    long writeCount = inputs.stream().mapToLong(SegmentView::getLiveWriteCount).sum();
    if (writeCount == 0
        || inputs.stream()
                .mapToLong(view -> view.estimateLiveBytes(view.content().headBytes()))
                .sum()
            < MIN_HEAD_BYTES) {
      return null;
    }
    Selection older = findOldestDictionary(olderSegments);
    if (older != null) {
      return older;
    }
    Selection own = findOldestDictionary(inputs);
    if (own != null && writeCount < (long) RETRAINING_FACTOR * own.sampleCount()) {
      return own;
    }
    List<byte[]> samples = readSamples(inputs, (int) Math.ceilDiv(writeCount, MAX_SAMPLE_COUNT));
    return new Selection(HeadDictionary.trainDictionary(samples), samples.size());
  }

  private static @Nullable Selection findOldestDictionary(List<SegmentView> views)
      throws IOException {
    for (SegmentView view : views) {
      if (view.segment() instanceof DiskSegment segment) {
        HeadDictionary dictionary = segment.readDictionary();
        if (dictionary != null) {
          return new Selection(dictionary, segment.getDictionarySampleCount());
        }
      }
    }
    return null;
  }

  /** Returns a sample of every {@code interval}th live write. */
  private static List<byte[]> readSamples(List<SegmentView> inputs, int interval)
      throws IOException {
    List<byte[]> samples = new ArrayList<>();
    long writeIndex = 0;
    for (SegmentView input : inputs) {
      for (int record = 0; record < input.content().recordCount(); record++) {
        if (input.isLiveWrite(record) && writeIndex++ % interval == 0) {
          // A head of layout 2 still has its large values.
          byte[] json =
              input
                  .segment()
                  .readRecord(record, true)
                  .decodeHead()
                  .omitLargeValues((_, _) -> true)
                  .json();
          samples.add(HeadDictionary.createSample(json));
        }
      }
    }
    return samples;
  }
}
