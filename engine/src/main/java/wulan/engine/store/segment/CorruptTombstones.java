package wulan.engine.store.segment;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;

/**
 * Bounds what a corrupt tombstone had. Its versions are lost, but the next intact record is at
 * least as recent, and the ID table has the hash of its ID.
 */
public final class CorruptTombstones {
  private CorruptTombstones() {}

  /**
   * Returns the first intact header after {@code record} of the first of {@code views}, or null.
   */
  public static @Nullable Operation findNextHeader(List<SegmentView> views, int record)
      throws IOException {
    int next = record + 1;
    for (SegmentView view : views) {
      for (; next < view.content().recordCount(); next++) {
        Operation header = findHeader(view.segment()::readRecord, next);
        if (header != null) {
          return header;
        }
      }
      next = 0;
    }
    return null;
  }

  /**
   * Returns those {@code hashes} that a deleted write or a tombstone of {@code views} can have. A
   * lookup would return that record if the corrupt tombstone were dropped.
   */
  static Set<Integer> findHiddenHashes(List<SegmentView> views, Set<Integer> hashes, int hashSeed)
      throws IOException {
    Set<Integer> hidden = new HashSet<>();
    for (SegmentView view : views) {
      Segment.RecordReader scanner = view.segment().openScanner();
      for (int record = 0; record < view.content().recordCount(); record++) {
        if (!view.isLiveWrite(record)) {
          Operation header = findHeader(scanner, record);
          if (header == null) {
            return hashes;
          }
          int hash = SegmentTables.computeHash(header.id(), hashSeed);
          if (hashes.contains(hash)) {
            hidden.add(hash);
          }
        }
      }
    }
    return hidden;
  }

  private static @Nullable Operation findHeader(Segment.RecordReader reader, int record)
      throws IOException {
    try {
      return reader.readRecord(record, false).getHeader();
    } catch (CorruptRecordException _) {
      return null;
    }
  }
}
