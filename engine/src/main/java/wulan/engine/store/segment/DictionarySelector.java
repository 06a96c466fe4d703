package wulan.engine.store.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.store.CorruptRecordException;

/**
 * Chooses the dictionary of the new segments of one index on this node. Its shards share one, so
 * that training is rare, a head is compressed once, and the dictionary's tables stay in the CPU
 * caches. Each segment still embeds it. Thread-safe.
 */
public final class DictionarySelector {
  /** A dictionary, and the number of heads that its samples were drawn from. */
  record Selection(HeadDictionary dictionary, int populationCount) {}

  /** Below this length of all heads, a dictionary would take about what it saves. */
  private static final long MIN_HEAD_BYTES = 64 << 10;

  private static final int MAX_SAMPLE_COUNT = 2048;

  /** One sample in this many compares two dictionaries, and trains neither. */
  private static final int TEST_SAMPLE_INTERVAL = 10;

  /** A new dictionary is adopted if it compresses to under this share of the current one's size. */
  private static final double MAX_REPLACING_RATIO = 0.97;

  /** A dictionary is trained again when this many times its population are available. */
  private static final int RETRAINING_FACTOR = 4;

  /** After this time, a dictionary is trained again, because the documents can have changed. */
  private static final long MAX_AGE_NANOS = TimeUnit.DAYS.toNanos(1);

  private @Nullable Selection shared;
  private long adoptionNanos;

  /** Whether a thread is training. The others continue with the previous dictionary, if any. */
  private boolean training;

  /** Returns null if the heads of {@code inputs} are to stay uncompressed. */
  @Nullable Selection selectDictionary(List<SegmentView> olderSegments, List<SegmentView> inputs)
      throws IOException {
    int writeCount = inputs.stream().mapToInt(SegmentView::getLiveWriteCount).sum();
    if (writeCount == 0
        || inputs.stream()
                .mapToLong(view -> view.estimateLiveBytes(view.content().headBytes()))
                .sum()
            < MIN_HEAD_BYTES) {
      return null;
    }
    Selection own = findOldestDictionary(olderSegments);
    Selection reused =
        findReusable(
            own != null ? own : findOldestDictionary(inputs), writeCount, olderSegments.isEmpty());
    if (reused != null) {
      return reused;
    }
    Selection trained = null;
    try {
      List<byte[]> samples = readSamples(inputs, Math.ceilDiv(writeCount, MAX_SAMPLE_COUNT));
      trained = new Selection(retrainDictionary(findShared(), samples), writeCount);
      return trained;
    } finally {
      finishTraining(trained);
    }
  }

  /**
   * Returns a dictionary for heads like {@code samples}. That is {@code current}, unless a new one
   * is clearly better, because merges compress every head again after a replacement.
   */
  static HeadDictionary retrainDictionary(@Nullable HeadDictionary current, List<byte[]> samples) {
    if (current == null || samples.size() < MAX_SAMPLE_COUNT / 2) {
      return HeadDictionary.trainDictionary(samples);
    }
    List<byte[]> trainingSamples = new ArrayList<>();
    List<byte[]> testSamples = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      (index % TEST_SAMPLE_INTERVAL == 0 ? testSamples : trainingSamples).add(samples.get(index));
    }
    HeadDictionary trained = HeadDictionary.trainDictionary(trainingSamples);
    return trained.measureCompression(testSamples)
            < MAX_REPLACING_RATIO * current.measureCompression(testSamples)
        ? trained
        : current;
  }

  private synchronized @Nullable HeadDictionary findShared() {
    return shared == null ? null : shared.dictionary();
  }

  /**
   * Returns null if the caller is to train a dictionary.
   *
   * @param own the shard's dictionary, which can come from another node or an earlier process
   * @param includesOldest whether the new segment is the shard's first, and so represents it
   */
  private synchronized @Nullable Selection findReusable(
      @Nullable Selection own, int writeCount, boolean includesOldest) {
    if (own != null && isOutgrown(own.populationCount())) {
      adoptDictionary(own);
    }
    boolean isOutdated =
        isOutgrown(writeCount)
            || (includesOldest
                && writeCount >= MAX_SAMPLE_COUNT
                && System.nanoTime() - adoptionNanos > MAX_AGE_NANOS);
    if (isOutdated && !training) {
      training = true;
      return null;
    }
    return shared;
  }

  private synchronized void finishTraining(@Nullable Selection trained) {
    training = false;
    if (trained != null) {
      adoptDictionary(trained);
    }
  }

  private boolean isOutgrown(int populationCount) {
    return shared == null || populationCount >= (long) RETRAINING_FACTOR * shared.populationCount();
  }

  private void adoptDictionary(Selection selection) {
    int previousCount = shared == null ? 0 : shared.populationCount();
    // The count never falls, or a shard would bring back the dictionary that has been replaced.
    shared =
        new Selection(selection.dictionary(), Math.max(previousCount, selection.populationCount()));
    adoptionNanos = System.nanoTime();
  }

  private static @Nullable Selection findOldestDictionary(List<SegmentView> views)
      throws IOException {
    for (SegmentView view : views) {
      if (view.segment() instanceof DiskSegment segment) {
        HeadDictionary dictionary = segment.readDictionary();
        if (dictionary != null) {
          return new Selection(dictionary, segment.getDictionaryPopulationCount());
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
          try (LargeHeadLock lock = new LargeHeadLock()) {
            PartialSource head =
                lock.readRecord(input.segment(), input.segment()::readRecord, record).decodeHead();
            // A head of layout 2 still has its large values.
            samples.add(HeadDictionary.createSample(head.omitLargeValues((_, _) -> true).json()));
          } catch (CorruptRecordException _) {
            // The merge decides whether the record is lost.
          }
        }
      }
    }
    return samples;
  }
}
