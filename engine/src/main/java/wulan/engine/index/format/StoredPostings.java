package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocSet;
import wulan.engine.index.Impacts;
import wulan.engine.index.PositionBatch;
import wulan.engine.index.Postings;
import wulan.engine.index.Prefetcher;
import wulan.engine.store.file.Section;

/** The postings of one term in the section. {@code runs} are the same documents, or null. */
record StoredPostings(Section section, TermEntry entry, @Nullable DocRuns runs)
    implements Postings {
  /** So many documents take about four cache lines. */
  private static final int MAX_PREFETCHED_DOC_COUNT = 128;

  private static final int[] DEFAULT_IMPACTS = {Impacts.toImpact(1, Impacts.DEFAULT_NORM)};

  StoredPostings(Section section, TermEntry entry) {
    this(section, entry, null);
  }

  StoredPostings withRuns(@Nullable DocRunCache cache) {
    DocRuns found = cache == null ? null : cache.findRuns(this);
    return found == null ? this : new StoredPostings(section, entry, found);
  }

  @Override
  public float estimateDensity() {
    return runs != null ? 1 : Postings.super.estimateDensity();
  }

  @Override
  public void narrowSpan(DocSet docs) {
    if (runs != null) {
      runs.narrowSpan(docs);
    } else {
      Postings.super.narrowSpan(docs);
    }
  }

  @Override
  public int selectMembers(int[] docs, int count) {
    return entry.docs().selectMembers(entry.docs().loadDocs(section), docs, count);
  }

  @Override
  public int getDocFreq() {
    return entry.docs().count();
  }

  @Override
  public int getFirstDoc() {
    return entry.docs().firstDoc();
  }

  @Override
  public int getLastDoc() {
    return entry.docs().lastDoc();
  }

  /** The offset is inside the term's entry, also in a field without impacts. */
  @Override
  public long getTermId() {
    return entry.impactsOffset();
  }

  @Override
  public boolean containsDoc(int doc) {
    return entry.docs().containsDoc(entry.docs().loadDocs(section), doc);
  }

  @Override
  public int countMembers(long[] words) {
    return entry.docs().countMembers(entry.docs().loadDocs(section), words);
  }

  @Override
  public int readDocs(int firstDoc, int[] docs) {
    return entry.docs().readDocs(entry.docs().loadDocs(section), firstDoc, docs, docs.length);
  }

  @Override
  public void retainIn(DocSet docs) {
    if (runs != null) {
      runs.retainIn(docs);
    } else {
      entry.docs().retainIn(section, docs);
    }
  }

  @Override
  public void addTo(DocSet docs) {
    entry.docs().addTo(entry.docs().loadDocs(section), docs);
  }

  @Override
  public void readFrequencies(int[] docs, int count, int[] frequencies) {
    entry.docs().findRanks(entry.docs().loadDocs(section), docs, count, frequencies);
    PackedArray repeats = entry.getRepeats();
    MemorySegment memory = repeats.loadElements(section, 0, repeats.length());
    for (int i = 0; i < count; i++) {
      int rank = frequencies[i];
      int memberMask = ~rank >> 31;
      frequencies[i] = (1 + (int) repeats.getElement(memory, rank & memberMask)) & memberMask;
    }
  }

  /** Each step is its own loop, so that the cache misses of the documents overlap. */
  @Override
  public int readPositions(int[] docs, int start, int end, PositionBatch batch) {
    long offset = entry.docs().offset();
    PackedArray repeats = entry.getRepeats();
    PackedArray sums = entry.getRepeatSums();
    MemorySegment memory = section.loadRange(offset, sums.getEndOffset() - offset);
    int[] ranks = batch.starts;
    entry.docs().findRanks(memory, docs, end, ranks);
    int length = 0;
    int index = start;
    for (; index < end && length < PositionBatch.TARGET_LENGTH; index++) {
      int memberMask = ~ranks[index] >> 31;
      batch.counts[index] =
          (1 + (int) repeats.getElement(memory, ranks[index] & memberMask)) & memberMask;
      length += batch.counts[index];
    }
    Cancellation.getCurrent().countSteps(length);
    // The array first receives the index of each position in the file.
    int[] positions = batch.reservePositions(length);
    for (int i = start, next = 0; i < index; i++) {
      int first = batch.counts[i] == 0 ? 0 : ranks[i] + sumRepeats(memory, repeats, sums, ranks[i]);
      batch.starts[i] = next;
      for (int occurrence = 0; occurrence < batch.counts[i]; occurrence++) {
        positions[next++] = first + occurrence;
      }
    }
    if (length > 0) {
      PackedArray stored = entry.getPositions();
      MemorySegment positionMemory =
          stored.loadElements(section, positions[0], positions[length - 1] + 1);
      for (int i = 0; i < length; i++) {
        positions[i] = (int) stored.getElement(positionMemory, positions[i]);
      }
    }
    return index;
  }

  /** Returns the number of repeats before {@code rank}. */
  private static int sumRepeats(
      MemorySegment memory, PackedArray repeats, PackedArray sums, int rank) {
    int sumCount = rank / TermEntry.DOCS_PER_REPEAT_SUM;
    return (sumCount == 0 ? 0 : (int) sums.getElement(memory, sumCount - 1))
        + repeats.sumElements(memory, sumCount * TermEntry.DOCS_PER_REPEAT_SUM, rank);
  }

  @Override
  public void prefetchPostings(Prefetcher prefetcher) {
    DocIds docs = entry.docs();
    if (docs.count() <= MAX_PREFETCHED_DOC_COUNT && docs.encoding() >= DocIds.LIST) {
      prefetcher.addRange(docs.loadDocs(section), docs.offset(), docs.getEndOffset());
    }
  }

  @Override
  public int[] getBestImpacts() {
    return entry.impactsLength() == 0
        ? DEFAULT_IMPACTS
        : new SectionCursor(section, entry.impactsOffset()).readVarInts();
  }

  @Override
  public @Nullable TopTier findTopTier() {
    if (entry.impactsLength() == 0) {
      return null;
    }
    SectionCursor cursor = new SectionCursor(section, entry.impactsOffset());
    for (int count = cursor.readVarInt(); count > 0; count--) {
      cursor.readVarInt();
    }
    if (cursor.getOffset() == entry.impactsOffset() + entry.impactsLength()) {
      return null;
    }
    int[] otherImpacts = cursor.readVarInts();
    DocIds docs = TermEntry.readDocIds(cursor, entry.getTopTierOffset());
    return new TopTier(
        new StoredPostings(section, new TermEntry(docs, 0, 0, 0, 0, 0, TermEntry.NO_POSITIONS)),
        otherImpacts);
  }
}
