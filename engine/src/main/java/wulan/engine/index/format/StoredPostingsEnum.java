package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.FieldTerms;
import wulan.engine.store.file.Section;
import wulan.engine.store.file.SectionReader;

/** Lucene's iterator over the documents, frequencies and positions of one term in the section. */
final class StoredPostingsEnum extends FieldTerms.PlainPostingsEnum {
  private static final int MAX_BUFFER_LENGTH = 128;

  /** A caller that skips is likely to skip again, so it gets few documents at a time. */
  private static final int READ_LENGTH_AFTER_SKIP = 8;

  private static final int LOADED_POSITION_COUNT = 4096;
  private static final int UNKNOWN = -1;

  private final Cancellation cancellation = Cancellation.getCurrent();
  private final Section section;
  private final TermEntry entry;
  private final PackedArray repeats;
  private final @Nullable PackedArray positions;
  private final int[] buffer;

  /** Has the documents and their repeats; see {@link #getMemory}. */
  private MemorySegment memory = MemorySegment.NULL;

  private int releaseCount;
  private int bufferLength;
  private int bufferIndex = -1;

  /** The rank of {@code buffer[0]}, or {@link #UNKNOWN}. */
  private int bufferRank = UNKNOWN;

  private int doc = -1;

  /** The index of the current document's next position, or {@link #UNKNOWN}. */
  private int positionIndex = UNKNOWN;

  /** Has the positions from the last one that was read to {@link #loadedPositionEnd}. */
  private MemorySegment positionMemory = MemorySegment.NULL;

  private int loadedPositionEnd;
  private int positionReleaseCount;

  /** The documents before the rank {@link #summedRank} have {@link #repeatSum} repeats. */
  private int summedRank;

  private int repeatSum;

  StoredPostingsEnum(Section section, TermEntry entry, boolean hasPositions) {
    this.section = section;
    this.entry = entry;
    repeats = entry.getRepeats();
    positions = hasPositions ? entry.getPositions() : null;
    buffer = new int[Math.min(MAX_BUFFER_LENGTH, entry.docs().count())];
    loadMemory();
  }

  private void loadMemory() {
    long offset = entry.docs().offset();
    long endOffset = (positions != null ? entry.getRepeatSums() : repeats).getEndOffset();
    memory = section.loadRange(offset, endOffset - offset);
    releaseCount = SectionReader.getReleaseCount();
  }

  private MemorySegment getMemory() {
    if (releaseCount != SectionReader.getReleaseCount()) {
      loadMemory();
    }
    return memory;
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int nextDoc() {
    return advance(doc + 1);
  }

  @Override
  public int advance(int target) {
    positionIndex = UNKNOWN;
    if (bufferLength > 0 && target <= buffer[bufferLength - 1]) {
      do {
        bufferIndex++;
      } while (buffer[bufferIndex] < target);
    } else {
      int limit = target == doc + 1 ? buffer.length : READ_LENGTH_AFTER_SKIP;
      bufferLength =
          entry.docs().readDocs(getMemory(), target, buffer, Math.min(limit, buffer.length));
      bufferIndex = 0;
      bufferRank = UNKNOWN;
      cancellation.countSteps(bufferLength);
    }
    doc = bufferLength == 0 ? NO_MORE_DOCS : buffer[bufferIndex];
    return doc;
  }

  @Override
  public long cost() {
    return entry.docs().count();
  }

  @Override
  public int freq() {
    if (repeats.width() == 0) {
      return 1;
    }
    int rank = getRank();
    return 1 + (int) repeats.getElement(getMemory(), rank);
  }

  private int getRank() {
    if (bufferRank == UNKNOWN) {
      bufferRank = entry.docs().countBefore(getMemory(), buffer[0]);
    }
    return bufferRank + bufferIndex;
  }

  @Override
  public int nextPosition() {
    if (positions == null) {
      return -1;
    } else if (positionIndex == UNKNOWN) {
      positionIndex = getRank() + (repeats.width() == 0 ? 0 : sumRepeatsBefore(getRank()));
    }
    cancellation.countSteps(1);
    if (positionIndex >= loadedPositionEnd
        || positionReleaseCount != SectionReader.getReleaseCount()) {
      loadedPositionEnd =
          positionIndex + Math.min(LOADED_POSITION_COUNT, positions.length() - positionIndex);
      positionMemory = positions.loadElements(section, positionIndex, loadedPositionEnd);
      positionReleaseCount = SectionReader.getReleaseCount();
    }
    return (int) positions.getElement(positionMemory, positionIndex++);
  }

  private int sumRepeatsBefore(int rank) {
    int sumCount = rank / TermEntry.DOCS_PER_REPEAT_SUM;
    if (summedRank < sumCount * TermEntry.DOCS_PER_REPEAT_SUM) {
      summedRank = sumCount * TermEntry.DOCS_PER_REPEAT_SUM;
      repeatSum = (int) entry.getRepeatSums().getElement(getMemory(), sumCount - 1);
    }
    repeatSum += repeats.sumElements(getMemory(), summedRank, rank);
    summedRank = rank;
    return repeatSum;
  }
}
