package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import wulan.engine.index.DocSet;
import wulan.engine.index.Impacts;
import wulan.engine.index.Postings;
import wulan.engine.store.file.Section;

/** The postings of one term in the section. */
record StoredPostings(Section section, TermEntry entry) implements Postings {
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
    entry.docs().retainIn(entry.docs().loadDocs(section), docs);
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
      frequencies[i] = rank == DocIds.ABSENT ? 0 : 1 + (int) repeats.getElement(memory, rank);
    }
  }

  @Override
  public int[] getBestImpacts() {
    if (entry.impactsOffset() < 0) {
      return DEFAULT_IMPACTS;
    }
    SectionCursor cursor = new SectionCursor(section, entry.impactsOffset());
    int[] impacts = new int[cursor.readVarInt()];
    for (int i = 0; i < impacts.length; i++) {
      impacts[i] = cursor.readVarInt();
    }
    return impacts;
  }
}
