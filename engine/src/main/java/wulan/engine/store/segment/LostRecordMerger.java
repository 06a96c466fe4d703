package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.BlockFileWriter;
import wulan.engine.store.file.LostFrames;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoreRefusedException;

/** Carries the corrupt records of a merge's inputs into its result, which lists them as lost. */
final class LostRecordMerger {
  private final SegmentWriter.Task task;
  private final LossPolicy policy;

  /** For each input, the record in the result of each of its lost records. */
  private final Map<DiskSegment, Map<Integer, Integer>> recordMaps = new HashMap<>();

  /** The seed of the kept corrupt tombstones, whose hashes cannot be computed for another. */
  private @Nullable Integer requiredHashSeed;

  private long droppedSeqNo = -1;

  LostRecordMerger(SegmentWriter.Task task, LossPolicy policy) {
    this.task = task;
    this.policy = policy;
  }

  /** Throws {@code exception} unless {@code record} is lost or can be recorded as lost. */
  void checkPolicy(SegmentView input, int record, CorruptRecordException exception)
      throws IOException {
    if (!policy.coversRecord((DiskSegment) input.segment(), record)) {
      throw exception;
    }
  }

  /**
   * Returns those of the ascending corrupt {@code tombstones} of an input that the result needs.
   * One is dropped only if it has certainly expired, and certainly hides no older record.
   */
  List<Integer> selectTombstones(int inputIndex, List<Integer> tombstones) throws IOException {
    if (tombstones.isEmpty()) {
      return tombstones;
    }
    List<SegmentView> views = task.inputs().subList(inputIndex, task.inputs().size());
    DiskSegment segment = (DiskSegment) views.getFirst().segment();
    int hashSeed = segment.getLayout().hashSeed();
    Map<Integer, Integer> hashes = segment.readHashes(Set.copyOf(tombstones));
    Set<Integer> hiddenHashes = null;
    List<Integer> kept = new ArrayList<>();
    Operation next = null;
    for (int record : tombstones.reversed()) {
      next =
          hashes.containsKey(record + 1) ? next : CorruptTombstones.findNextHeader(views, record);
      if (next != null && task.expiry().coversPosition(next)) {
        if (hiddenHashes == null) {
          hiddenHashes =
              CorruptTombstones.findHiddenHashes(
                  task.olderSegments(), Set.copyOf(hashes.values()), hashSeed);
        }
        if (!hiddenHashes.contains(hashes.get(record))) {
          droppedSeqNo = Math.max(droppedSeqNo, next.seqNo() - 1);
          continue;
        }
      }
      requireHashSeed(hashSeed);
      kept.add(record);
    }
    return kept;
  }

  /** Returns a bound on the sequence numbers of the dropped corrupt tombstones, or -1. */
  long getDroppedSeqNo() {
    return droppedSeqNo;
  }

  /** Called once, after {@link #selectTombstones} of every input. */
  int selectHashSeed() {
    return requiredHashSeed != null ? requiredHashSeed : ThreadLocalRandom.current().nextInt();
  }

  /** Copies the bytes of {@code record}, whose read has failed with {@code exception}. */
  void copyRecord(
      SegmentView input,
      int record,
      int resultRecord,
      CorruptRecordException exception,
      DataOutput output)
      throws IOException {
    checkPolicy(input, record, exception);
    DiskSegment segment = (DiskSegment) input.segment();
    byte[] bytes = segment.readUnverifiedRecord(record);
    if (segment.isIntactRecord(bytes)) {
      throw exception;
    }
    if (segment.isLayout2()) {
      // An invalid header length, so that an intact header is not decoded in the wrong layout.
      output.writeInt(0);
    }
    output.writeBytes(bytes, bytes.length);
    recordMaps.computeIfAbsent(segment, _ -> new HashMap<>()).put(record, resultRecord);
  }

  /**
   * Adds the copied records to the ID table, and lists them as lost. The tombstones are added last,
   * because they match by their hashes alone, and a lookup must first find a later record of the
   * ID.
   */
  void finishRecords(SegmentTables.Builder tables, BlockFileWriter writer) throws IOException {
    List<Long> lostRecords = new ArrayList<>();
    Map<Integer, Integer> tombstoneHashes = new HashMap<>();
    for (Map.Entry<DiskSegment, Map<Integer, Integer>> input : recordMaps.entrySet()) {
      DiskSegment segment = input.getKey();
      Map<Integer, String> ids = segment.findIndexedIds(input.getValue().keySet());
      Map<Integer, Integer> hashes = segment.readHashes(input.getValue().keySet());
      for (Map.Entry<Integer, Integer> record : input.getValue().entrySet()) {
        int resultRecord = record.getValue();
        lostRecords.add((long) resultRecord);
        String id = ids.get(record.getKey());
        if (id != null) {
          tables.addId(id, resultRecord);
        } else if (segment.getLayout().hashSeed() == tables.getHashSeed()) {
          tombstoneHashes.put(resultRecord, requireNonNull(hashes.get(record.getKey())));
        } else {
          throw new CorruptRecordException(
              "a tombstone of " + segment.getName() + " has become corrupt during a merge");
        }
      }
    }
    tombstoneHashes.forEach((record, hash) -> tables.addHash(hash, record));
    LostFrames.writeIds(writer, lostRecords);
  }

  private void requireHashSeed(int hashSeed) throws StoreRefusedException {
    if (requiredHashSeed != null && requiredHashSeed != hashSeed) {
      throw new StoreRefusedException(
          "two segments with lost tombstones cannot be merged until [index.gc_deletes] has passed");
    }
    requiredHashSeed = hashSeed;
  }
}
