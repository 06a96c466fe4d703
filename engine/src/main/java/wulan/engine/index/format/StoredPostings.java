package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.engine.index.Impacts;
import wulan.engine.index.Postings;
import wulan.engine.index.Prefetcher;
import wulan.engine.store.file.Section;

/** The postings of one term in the section. */
record StoredPostings(Section section, TermEntry entry) implements Postings {
  /** So many documents take about four cache lines. */
  private static final int MAX_PREFETCHED_DOC_COUNT = 128;

  private static final int[] DEFAULT_IMPACTS = {Impacts.toImpact(1, Impacts.DEFAULT_NORM)};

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

  @Override
  public void retainIn(DocSet docs) {
    entry.docs().retainIn(section, docs);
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
