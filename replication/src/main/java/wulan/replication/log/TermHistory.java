package wulan.replication.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;

/**
 * The first sequence number of each primary term in a log. One primary assigns all operations of a
 * term, so two logs with the same term at a sequence number are equal up to it.
 */
public record TermHistory(List<Start> starts) {
  public static final TermHistory EMPTY = new TermHistory(List.of());

  /** The start of one term. */
  public record Start(long term, long firstSeqNo) {}

  /** Reads the metadata of a store commit. */
  public static TermHistory fromMetadata(byte[] metadata) throws IOException {
    return metadata.length == 0
        ? EMPTY
        : RecordCodec.getCodec(TermHistory.class).decodeVersioned(metadata, "commit metadata");
  }

  public byte[] toMetadata() {
    return RecordCodec.getCodec(TermHistory.class).encodeVersioned(this, FormatVersions.BASE);
  }

  /** Returns the term of {@code seqNo}, or 0 before the first term. The last term has no end. */
  public long getTerm(long seqNo) {
    for (int index = starts.size() - 1; index >= 0; index--) {
      if (starts.get(index).firstSeqNo <= seqNo) {
        return starts.get(index).term;
      }
    }
    return 0;
  }

  /** Returns the lowest term of this history that is above {@code term}, or 0. */
  public long findTermAfter(long term) {
    return starts.stream().mapToLong(Start::term).filter(later -> later > term).min().orElse(0);
  }

  /** Returns the last sequence number, at most {@code limit}, whose term is below {@code term}. */
  public long findEndBeforeTerm(long term, long limit) {
    for (Start start : starts) {
      if (start.term >= term) {
        return Math.min(limit, start.firstSeqNo - 1);
      }
    }
    return limit;
  }

  /** Returns the last sequence number of the term of {@code seqNo}, at most {@code limit}. */
  public long findTermEnd(long seqNo, long limit) {
    for (Start start : starts) {
      if (start.firstSeqNo > seqNo) {
        return Math.min(limit, start.firstSeqNo - 1);
      }
    }
    return limit;
  }

  /** Returns the history in which the next operation, {@code seqNo}, has {@code term}. */
  public TermHistory extendHistory(long term, long seqNo) {
    if (!starts.isEmpty() && starts.getLast().term == term) {
      return this;
    }
    List<Start> extended = new ArrayList<>(starts);
    extended.add(new Start(term, seqNo));
    return new TermHistory(extended);
  }

  public TermHistory truncateAfter(long seqNo) {
    return new TermHistory(starts.stream().filter(start -> start.firstSeqNo <= seqNo).toList());
  }

  /** Returns the last sequence number, up to {@code limit}, through which both histories agree. */
  public long findMatchPoint(TermHistory other, long limit) {
    long matchPoint = -1;
    while (matchPoint < limit && getTerm(matchPoint + 1) == other.getTerm(matchPoint + 1)) {
      matchPoint = other.findTermEnd(matchPoint + 1, findTermEnd(matchPoint + 1, limit));
    }
    return matchPoint;
  }
}
