package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import wulan.engine.index.Cancellation;
import wulan.engine.store.file.BlockCacheExceededException;
import wulan.engine.store.file.SectionReader;
import wulan.runtime.memory.TaskMemory;

/** Splits work that exceeds the block cache into batches, and releases the blocks between them. */
final class BlockCacheBatches {
  /** Neither an implementation nor its results may keep memory of a section after a call. */
  interface BatchProcessor<T, R> {
    List<R> processBatch(List<T> batch) throws IOException;
  }

  private BlockCacheBatches() {}

  /**
   * Returns the concatenated results for {@code items}, which are one batch if the cache allows it.
   * The caller must hold no memory of a section.
   */
  static <T, R> List<R> processItems(
      List<T> items, ToLongFunction<R> resultBytes, BatchProcessor<T, R> processor)
      throws IOException {
    SectionReader reader = SectionReader.getCurrent();
    reader.restartLargeTask();
    try {
      return TaskMemory.runTask(() -> processor.processBatch(items));
    } catch (BlockCacheExceededException _) {
      // The items are processed in smaller batches below.
    }
    List<R> results = new ArrayList<>(items.size());
    int batchSize = Math.ceilDiv(items.size(), 2);
    for (int start = 0; start < items.size(); ) {
      List<T> batch = items.subList(start, Math.min(items.size(), start + batchSize));
      try {
        List<R> batchResults =
            reader.repeatExclusively(
                Cancellation.getCurrent()::checkNow,
                () -> TaskMemory.runTask(() -> processor.processBatch(batch)));
        TaskMemory.reserveBytes(batchResults.stream().mapToLong(resultBytes).sum());
        results.addAll(batchResults);
        start += batch.size();
      } catch (BlockCacheExceededException exception) {
        if (batch.size() == 1) {
          throw exception;
        }
        batchSize = batch.size() / 2;
      }
    }
    return results;
  }
}
