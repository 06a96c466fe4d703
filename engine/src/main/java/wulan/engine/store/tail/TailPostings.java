package wulan.engine.store.tail;

import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.Cancellation;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.SortedDocs;

/** Iterates over the entries {@code [start, end)} of a pool of {@link PostingLists}. */
final class TailPostings extends FieldTerms.PlainPostingsEnum {
  private final int[] pool;
  private final int start;
  private final int end;
  private final int entryLength;
  private final boolean hasPositions;
  private final Cancellation cancellation = Cancellation.getCurrent();
  private int address;
  private int doc = -1;
  private int positionIndex;

  TailPostings(int[] pool, int start, int end, int entryLength, boolean hasPositions) {
    this.pool = pool;
    this.start = start;
    this.end = end;
    this.entryLength = entryLength;
    this.hasPositions = hasPositions;
    address = start - entryLength;
  }

  @Override
  public int docID() {
    return doc;
  }

  @Override
  public int nextDoc() {
    return moveTo(address + entryLength);
  }

  @Override
  public int advance(int target) {
    return moveTo(SortedDocs.findIndex(pool, address + entryLength, end, entryLength, target));
  }

  @Override
  public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
    int next = address;
    for (; next < end && pool[next] < upTo; next += entryLength) {
      bitSet.set(pool[next] - offset);
    }
    moveTo(next);
  }

  private int moveTo(int newAddress) {
    cancellation.countSteps(1);
    address = newAddress;
    positionIndex = 0;
    doc = newAddress < end ? pool[newAddress] : NO_MORE_DOCS;
    return doc;
  }

  @Override
  public long cost() {
    return ((long) end - start) / entryLength;
  }

  @Override
  public int freq() {
    return PostingLists.getFrequency(pool, address, entryLength);
  }

  @Override
  public int nextPosition() {
    if (!hasPositions) {
      return -1;
    }
    int position = pool[address + 1];
    return position >= 0
        ? position
        : pool[~position + PostingLists.POSITION_LIST_HEADER_LENGTH + positionIndex++];
  }
}
