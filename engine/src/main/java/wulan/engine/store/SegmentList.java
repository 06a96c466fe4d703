package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;

/** A store's segments, oldest first, and one reference to each. Immutable and thread-safe. */
final class SegmentList implements AutoCloseable {
  /** A record and its segment. */
  record Location(Segment segment, int record) {}

  private final List<Segment> segments;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  SegmentList(List<? extends Segment> segments) {
    this.segments = List.copyOf(segments);
    segments.forEach(Segment::retainReference);
  }

  List<Segment> getSegments() {
    return segments;
  }

  List<DiskSegment> listDiskSegments() {
    return segments.stream()
        .filter(DiskSegment.class::isInstance)
        .map(DiskSegment.class::cast)
        .toList();
  }

  /** Returns the newest record of {@code id}: its live write, or its tombstone. */
  @Nullable Location findRecord(String id) throws IOException {
    for (int index = segments.size() - 1; index >= 0; index--) {
      Segment segment = segments.get(index);
      int record = segment.findRecord(id);
      if (record != Segment.NONE) {
        return new Location(segment, record);
      }
    }
    return null;
  }

  /** Adds a reference, unless the last one was already released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /** Adds a reference; the caller already holds one. */
  SegmentList retainSegments() {
    Invariants.checkInvariant(tryRetain(), "the segment list is closed");
    return this;
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      segments.forEach(Segment::releaseReference);
    }
  }
}
