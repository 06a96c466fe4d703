package wulan.engine.store.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionHistory.FormerRouting;
import wulan.api.write.VersionMarker;
import wulan.api.write.VersionStamp;
import wulan.engineapi.store.Operation;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;

/**
 * The optional end of a record's header: the external version of its marker, a byte of flags, the
 * marker's origin, and the history. Format version 3 sets no flag but {@link #SUPERSEDED}.
 */
record VersionTrailer(@Nullable VersionMarker marker, @Nullable VersionHistory history) {
  static final VersionTrailer EMPTY = new VersionTrailer(null, null);

  private static final int SUPERSEDED = 1;

  /** The trailer has no origin, and its external version is 0. */
  private static final int NO_MARKER = 2;

  private static final int HAS_HISTORY = 4;
  private static final int HAS_COPY = 8;
  private static final int COPY_CREATED = 16;
  private static final int HAS_CLIENT_STAMP = 32;

  /** Since format version 5. The index follows the origin, and a marker never has both. */
  private static final int HAS_EXCLUDED_FROM = 64;

  /** Since format version 5. The index ends the copy. */
  private static final int HAS_SOURCE_INDEX = 128;

  private static final int MAX_FIXED_HISTORY_LENGTH = 104;
  private static final int MAX_FORMER_ROUTING_LENGTH = 48;

  /** Returns a bound on the bytes that the history of {@code operation} adds to its header. */
  static int computeMaxHistoryLength(Operation operation) {
    VersionHistory history = operation.history();
    return history == null
        ? 0
        : MAX_FIXED_HISTORY_LENGTH
            + MAX_FORMER_ROUTING_LENGTH * history.formerRoutings().size()
            + UnicodeUtil.maxUTF8Length(history.countRoutingLength());
  }

  /** Writes nothing if {@code operation} has neither a marker nor a history. */
  static void writeTrailer(DataOutput output, Operation operation) throws IOException {
    VersionMarker marker = operation.marker();
    VersionHistory history = operation.history();
    if (marker == null && history == null) {
      return;
    }
    VersionHistory.Copy copy = history == null ? null : history.copy();
    IndexUuid excludedFrom = marker == null ? null : marker.excludedFrom();
    output.writeVLong(marker == null ? 0 : marker.externalVersion());
    output.writeByte(
        (byte)
            ((marker == null ? NO_MARKER : marker.superseded() ? SUPERSEDED : 0)
                | (excludedFrom == null ? 0 : HAS_EXCLUDED_FROM)
                | (history == null ? 0 : HAS_HISTORY)
                | (copy == null ? 0 : HAS_COPY)
                | (copy != null && copy.sourceIndex() != null ? HAS_SOURCE_INDEX : 0)
                | (copy != null && copy.created() ? COPY_CREATED : 0)
                | (copy != null && copy.clientStamp() != null ? HAS_CLIENT_STAMP : 0)));
    if (marker != null) {
      writeOrigin(output, marker.origin());
    }
    if (excludedFrom != null) {
      output.writeLong(excludedFrom.value());
    }
    if (history != null) {
      writeHistory(output, history);
    }
  }

  static VersionTrailer readTrailer(DataInput input) throws IOException {
    long externalVersion = input.readVLong();
    int flags = input.readByte();
    VersionMarker marker =
        (flags & NO_MARKER) != 0
            ? null
            : new VersionMarker(
                externalVersion,
                (flags & SUPERSEDED) != 0,
                readOrigin(input),
                (flags & HAS_EXCLUDED_FROM) == 0 ? null : new IndexUuid(input.readLong()));
    return new VersionTrailer(
        marker, (flags & HAS_HISTORY) == 0 ? null : readHistory(input, flags));
  }

  private static void writeOrigin(DataOutput output, VersionMarker.@Nullable Origin origin)
      throws IOException {
    output.writeVInt(origin == null ? 0 : origin.shardId().number() + 1);
    if (origin != null) {
      output.writeLong(origin.shardId().index().value());
      output.writeVLong(origin.version());
    }
  }

  private static VersionMarker.@Nullable Origin readOrigin(DataInput input) throws IOException {
    int shardNumber = input.readVInt() - 1;
    return shardNumber < 0
        ? null
        : new VersionMarker.Origin(
            new ShardId(new IndexUuid(input.readLong()), shardNumber), input.readVLong());
  }

  private static void writeHistory(DataOutput output, VersionHistory history) throws IOException {
    output.writeVLong(history.editCount());
    output.writeVLong(history.repeatCount());
    output.writeVLong(history.recreatedSeqNo());
    output.writeVInt(history.formerRoutings().size());
    for (FormerRouting former : history.formerRoutings()) {
      String routing = former.routing();
      output.writeByte((byte) (routing == null ? 0 : 1));
      if (routing != null) {
        output.writeString(routing);
      }
      writeStamp(output, former.stamp());
      output.writeZLong(former.elapsedMillis());
    }
    VersionHistory.Copy copy = history.copy();
    if (copy != null) {
      output.writeLong(copy.jobId());
      output.writeZLong(copy.sourceSeqNo());
      if (copy.clientStamp() != null) {
        writeStamp(output, copy.clientStamp());
      }
      if (copy.sourceIndex() != null) {
        output.writeLong(copy.sourceIndex().value());
      }
    }
  }

  private static VersionHistory readHistory(DataInput input, int flags) throws IOException {
    long editCount = input.readVLong();
    long repeatCount = input.readVLong();
    long recreatedSeqNo = input.readVLong();
    List<FormerRouting> formerRoutings = new ArrayList<>(0);
    for (int count = input.readVInt(); count > 0; count--) {
      formerRoutings.add(
          new FormerRouting(
              input.readByte() == 0 ? null : input.readString(),
              readStamp(input),
              input.readZLong()));
    }
    VersionHistory.Copy copy =
        (flags & HAS_COPY) == 0
            ? null
            : new VersionHistory.Copy(
                input.readLong(),
                input.readZLong(),
                (flags & COPY_CREATED) != 0,
                (flags & HAS_CLIENT_STAMP) == 0 ? null : readStamp(input),
                (flags & HAS_SOURCE_INDEX) == 0 ? null : new IndexUuid(input.readLong()));
    return new VersionHistory(editCount, repeatCount, recreatedSeqNo, formerRoutings, copy);
  }

  private static void writeStamp(DataOutput output, VersionStamp stamp) throws IOException {
    output.writeZLong(stamp.externalVersion());
    output.writeVLong(stamp.editCount());
    output.writeVLong(stamp.repeatCount());
  }

  private static VersionStamp readStamp(DataInput input) throws IOException {
    return new VersionStamp(input.readZLong(), input.readVLong(), input.readVLong());
  }
}
