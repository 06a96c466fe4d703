package wulan.replication.protocol;

import wulan.api.document.WriteOptions;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;

/** The meaning of {@code wait_for_active_shards}, on which coordinators and primaries agree. */
public final class RequiredCopies {
  private RequiredCopies() {}

  /**
   * Returns how many copies of a shard of {@code index} must hold a write.
   *
   * @param requestedCount a value of {@link WriteOptions#requiredCopyCount}
   */
  public static int resolveCount(int requestedCount, IndexMetadata index) {
    int allCount = index.replicaCount() + 1;
    return switch (requestedCount) {
      case WriteOptions.ALL_COPIES -> allCount;
      case WriteOptions.INDEX_DEFAULT ->
          IndexSettings.REQUIRED_COPY_COUNT.getValue(index.settings()).orElse(allCount);
      default -> requestedCount;
    };
  }

  public static String describeShortage(int requiredCount, long actualCount) {
    return "Not enough active copies to meet shard count of [%d] (have %d, needed %d)"
        .formatted(requiredCount, actualCount, requiredCount);
  }
}
