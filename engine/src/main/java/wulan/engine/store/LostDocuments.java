package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.StoredValue;
import wulan.engine.store.value.ValueFileSet;

/**
 * Finds the live documents of a store whose record or large value is lost. The IDs are cached for
 * the files that list losses, because only a scan finds the document of a value. Thread-safe.
 */
final class LostDocuments {
  /** {@code ids} has every live document that is lost in the files {@code fileNames}. */
  private record Result(Set<String> fileNames, List<String> ids) {}

  private final StoreState state;
  private volatile Result lastResult = new Result(Set.of(), List.of());

  LostDocuments(StoreState state) {
    this.state = state;
  }

  /** Returns the IDs of the lost live documents of {@code view}. */
  static List<String> scanSegment(SegmentView view, ValueFileSet values) throws IOException {
    List<String> ids = new ArrayList<>();
    if (view.segment() instanceof DiskSegment segment) {
      List<Long> liveRecords = new ArrayList<>();
      for (long record : segment.getLostRecords()) {
        if (view.isLiveWrite((int) record)) {
          liveRecords.add(record);
        }
      }
      ids.addAll(segment.findIndexedIds(liveRecords).values());
    }
    if (values.getFiles().stream().anyMatch(file -> !file.getLostIds().isEmpty())) {
      view.visitLiveValues(
          (value, id) -> {
            if (values.isLost(value.reference())) {
              ids.add(id);
            }
          });
    }
    return ids;
  }

  /** See {@link wulan.engineapi.store.ShardStore#mayHaveLostDocuments}. */
  boolean mayHaveIds() {
    Set<String> fileNames = state.peekSegments().getFilesWithLosses();
    Result result = lastResult;
    return !fileNames.isEmpty()
        && !(result.ids.isEmpty() && result.fileNames.containsAll(fileNames));
  }

  /** See {@link wulan.engineapi.store.ShardStore#listLostDocuments}. */
  synchronized List<String> listIds() throws IOException {
    try (Checkpoint checkpoint = state.createCheckpoint()) {
      SegmentList segments = checkpoint.segments();
      Set<String> fileNames = segments.getFilesWithLosses();
      Set<String> ids = new TreeSet<>();
      if (lastResult.fileNames.containsAll(fileNames)) {
        for (String id : lastResult.ids) {
          if (isLost(segments, id)) {
            ids.add(id);
          }
        }
      } else {
        for (SegmentView view : checkpoint.views()) {
          ids.addAll(scanSegment(view, segments.getValues()));
        }
      }
      lastResult = new Result(fileNames, List.copyOf(ids));
      return lastResult.ids;
    }
  }

  private static boolean isLost(SegmentList segments, String id) throws IOException {
    SegmentList.Location location = segments.findRecord(id);
    if (location == null || location.isTombstone()) {
      return false;
    }
    return (location.segment() instanceof DiskSegment file
            && file.getLostRecords().contains((long) location.record()))
        || location.readRecord(false).getValues().stream()
            .map(StoredValue::reference)
            .anyMatch(segments.getValues()::isLost);
  }
}
