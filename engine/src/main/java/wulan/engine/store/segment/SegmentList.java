package wulan.engine.store.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.ReferenceCount;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileSet;

/**
 * A store's segments, oldest first, the value files of their live records, and one reference to
 * each. Immutable and thread-safe.
 */
public final class SegmentList implements AutoCloseable {
  /** A record and its segment. */
  public record Location(Segment segment, int record) {
    public StoredRecord readRecord(boolean includeHead) throws IOException {
      return segment.readRecord(record, includeHead);
    }

    public boolean isTombstone() throws IOException {
      return segment.getDoc(record) == Segment.NONE;
    }
  }

  private final List<Segment> segments;
  private final ValueFileSet values;
  private final Set<String> filesWithLosses;
  private final ReferenceCount references = new ReferenceCount(this::releaseMembers);

  /** Takes its own references. */
  public SegmentList(List<? extends Segment> segments, ValueFileSet values) {
    this.segments = List.copyOf(segments);
    this.values = values.retainFiles();
    segments.forEach(Segment::retainReference);
    filesWithLosses = listFilesWithLosses();
  }

  public List<Segment> getSegments() {
    return segments;
  }

  public ValueFileSet getValues() {
    return values;
  }

  public List<DiskSegment> listDiskSegments() {
    return segments.stream()
        .filter(DiskSegment.class::isInstance)
        .map(DiskSegment.class::cast)
        .toList();
  }

  /** Returns the names of the files that record a lost write or value. */
  public Set<String> getFilesWithLosses() {
    return filesWithLosses;
  }

  private Set<String> listFilesWithLosses() {
    Set<String> names = new HashSet<>();
    for (DiskSegment segment : listDiskSegments()) {
      if (segment.hasLostWrite()) {
        names.add(segment.getName());
      }
    }
    for (ValueFile file : values.getFiles()) {
      if (!file.getLostIds().isEmpty()) {
        names.add(file.getEntry().name());
      }
    }
    return Set.copyOf(names);
  }

  /** Returns the total length of the segment and value files. */
  public long computeSizeBytes() {
    return values.computeSizeBytes()
        + listDiskSegments().stream().mapToLong(DiskSegment::getSizeBytes).sum();
  }

  /** Returns why one of the files does not match its checksum, or null if none is known to. */
  public @Nullable String findDamage() {
    for (Segment segment : segments) {
      if (segment instanceof DiskSegment file && file.getDamage() != null) {
        return file.getDamage();
      }
    }
    for (ValueFile file : values.getFiles()) {
      if (file.getDamage() != null) {
        return file.getDamage();
      }
    }
    return null;
  }

  /** Returns the current view of each segment. The caller excludes writes. */
  public List<SegmentView> createViews() {
    List<SegmentView> views = new ArrayList<>(segments.size());
    for (Segment segment : segments) {
      views.add(segment.createView());
    }
    return views;
  }

  /** Returns the newest record of {@code id}: its live write, or its tombstone. */
  public @Nullable Location findRecord(String id) throws IOException {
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
  public boolean tryRetain() {
    return references.tryRetain();
  }

  /** Adds a reference; the caller already holds one. */
  public SegmentList retainSegments() {
    references.retainReference();
    return this;
  }

  @Override
  public void close() {
    references.releaseReference();
  }

  private void releaseMembers() {
    segments.forEach(Segment::releaseReference);
    values.close();
  }
}
