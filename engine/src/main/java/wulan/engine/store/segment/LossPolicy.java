package wulan.engine.store.segment;

import java.io.IOException;

/** Which corrupt records a merge can record as lost. Any other one fails the merge. */
public enum LossPolicy {
  NONE,
  TOMBSTONES,
  ALL;

  boolean coversRecord(DiskSegment segment, int record) throws IOException {
    return this == ALL
        || segment.getLostRecords().contains((long) record)
        || (this == TOMBSTONES && segment.getDoc(record) == Segment.NONE);
  }
}
