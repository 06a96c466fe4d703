package wulan.replication.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionHistory.FormerRouting;
import wulan.api.write.VersionStamp;
import wulan.engineapi.store.StoredDocument;

/**
 * What a shard has of an ID when it writes that ID.
 *
 * @param stored the document or the tombstone, even an expired one, or null
 * @param seqNo the sequence number of the write
 */
public record ReplacedRecord(@Nullable StoredDocument stored, long seqNo, Times times) {
  /** Bounds a record's header. The oldest former routings are dropped first. */
  static final int MAX_FORMER_ROUTING_COUNT = 32;

  /**
   * Times of the shard's clock.
   *
   * @param expiryMillis an earlier delete refuses no write
   * @param dropMillis an earlier delete is not stored again; {@link Long#MIN_VALUE} while a live
   *     reindex has to read every delete
   */
  public record Times(long nowMillis, long expiryMillis, long dropMillis) {}

  /** Ignores an expired tombstone, so that no result depends on when merges run. */
  public @Nullable StoredDocument findLatest() {
    return stored != null && stored.deleted() && stored.elapsedMillis() < times.expiryMillis
        ? null
        : stored;
  }

  public @Nullable StoredDocument findLive() {
    return stored == null || stored.deleted() ? null : stored;
  }

  /** Returns the stamp of the unexpired delete of the former routing {@code routing}, or null. */
  @Nullable VersionStamp findFormerStamp(@Nullable String routing) {
    if (stored != null) {
      for (FormerRouting former : stored.listFormerRoutings(times.expiryMillis)) {
        if (Objects.equals(former.routing(), routing)) {
          return former.stamp();
        }
      }
    }
    return null;
  }

  /**
   * Returns the {@code recreatedSeqNo} of a live document with {@code routing} that replaces this.
   */
  long computeRecreatedSeqNo(@Nullable String routing) {
    if (stored == null) {
      return 0;
    } else if (stored.deleted() || !Objects.equals(routing, stored.routing())) {
      return seqNo;
    }
    return stored.history() == null ? 0 : stored.history().recreatedSeqNo();
  }

  /**
   * Returns the former routings of a record with {@code routing} that replaces this one.
   *
   * @param deleteStamp the stamp with which the write deletes a live document of another routing
   */
  List<FormerRouting> listFormerRoutings(@Nullable String routing, VersionStamp deleteStamp) {
    if (stored == null) {
      return List.of();
    }
    List<FormerRouting> retained = stored.listFormerRoutings(times.dropMillis);
    boolean changesRouting =
        !Objects.equals(routing, stored.routing())
            && !stored.isPlaceholder()
            && (!stored.deleted() || stored.elapsedMillis() >= times.dropMillis);
    if (retained.isEmpty() && !changesRouting) {
      return List.of();
    }
    List<FormerRouting> formerRoutings = new ArrayList<>(retained);
    formerRoutings.removeIf(former -> Objects.equals(former.routing(), routing));
    if (changesRouting) {
      formerRoutings.add(
          stored.deleted()
              ? new FormerRouting(stored.routing(), stored.getStamp(), stored.elapsedMillis())
              : new FormerRouting(stored.routing(), deleteStamp, times.nowMillis));
    }
    return limitCount(formerRoutings);
  }

  /** Returns the last {@link #MAX_FORMER_ROUTING_COUNT}, or all for a live reindex to read. */
  List<FormerRouting> limitCount(List<FormerRouting> formerRoutings) {
    int count = formerRoutings.size();
    return List.copyOf(
        times.dropMillis == Long.MIN_VALUE
            ? formerRoutings
            : formerRoutings.subList(Math.max(0, count - MAX_FORMER_ROUTING_COUNT), count));
  }
}
