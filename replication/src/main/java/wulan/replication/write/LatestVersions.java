package wulan.replication.write;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.disk.CorruptDataException;

/**
 * Reads the latest version of a document on a primary, whose store may not have applied it yet.
 *
 * <p>A primary omits from an operation only values that the previous version omits too: that is the
 * store's version, or an unapplied patch. So the store has every value that an unapplied patch
 * omits, until it applies a later operation.
 */
public final class LatestVersions {
  private LatestVersions() {}

  /**
   * Returns the latest operation of {@code id} with at least the values that {@code selector}
   * selects, or null if there is none.
   *
   * @param known the latest operation, with any of its values, or null to read it from {@code
   *     store}
   */
  public static @Nullable Operation readOperation(
      ShardStore store, String id, @Nullable Operation known, ValueSelector selector)
      throws IOException {
    if (known == null) {
      return store.readOperation(id, selector);
    }
    if (!known.isPatch() || known.getPartialSource().selectValues(selector).isEmpty()) {
      return known;
    }
    // The second attempt finds a value that the stored version has at another position.
    for (ValueSelector storedSelector : List.of(selector, ValueSelector.ALL)) {
      Operation stored = store.readOperation(id, storedSelector);
      if (stored == null || stored.seqNo() >= known.seqNo()) {
        // Null if the store has applied a later delete, and has already dropped its tombstone.
        return stored;
      }
      if (!stored.isDelete()) {
        PartialSource source =
            known.getPartialSource().restoreValuesFrom(selector, stored.getPartialSource());
        if (source.selectValues(selector).isEmpty()) {
          return known.withSource(source);
        }
      }
    }
    throw new CorruptDataException(
        "operation %d omits a value that the stored version of document [%s] lacks"
            .formatted(known.seqNo(), id));
  }
}
