package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.TermScanner;
import wulan.engine.store.file.Section;

/** Scans the terms of one field in the section. */
final class StoredTermScanner implements TermScanner {
  private static final PackedArray NO_POSITIONS = new PackedArray(0, 0, 0);

  private final Section section;
  private final StoredDictionary dictionary;
  private final TermEntry.Options options;
  private final long[] chunkOffsets;
  private final SectionCursor cursor;
  private final BytesRefBuilder term = new BytesRefBuilder();
  private final int[] docs = new int[256];
  private final int[] frequencies = new int[docs.length];
  private int[] docPositions = {};
  private int nextOrdinal;
  private @Nullable TermEntry entry;

  StoredTermScanner(
      Section section,
      StoredDictionary dictionary,
      TermEntry.Options options,
      long[] chunkOffsets) {
    this.section = section;
    this.dictionary = dictionary;
    this.options = options;
    this.chunkOffsets = chunkOffsets;
    cursor = new SectionCursor(section, 0);
  }

  @Override
  public @Nullable BytesRef next() {
    if (nextOrdinal == dictionary.getTermCount()) {
      return null;
    }
    cursor.advanceTo(dictionary.getEntryOffset(nextOrdinal++));
    cursor.readTerm(term);
    entry = TermEntry.readEntry(cursor, options, chunkOffsets);
    return term.get();
  }

  @Override
  public long countRepeats() {
    return requireNonNull(entry).repeatCount();
  }

  @Override
  public void readPostings(PostingConsumer consumer) {
    TermEntry current = requireNonNull(entry);
    DocIds ids = current.docs();
    PackedArray positions = current.positionWidth() == 0 ? NO_POSITIONS : current.getPositions();
    if (ids.count() == 1 && current.repeatCount() == 0) {
      consumer.addPosting(
          ids.firstDoc(), positions.width() == 0 ? 0 : (int) positions.readElement(section, 0));
      return;
    }
    PackedArray repeats = current.getRepeats();
    int positionIndex = 0;
    for (int rank = 0, nextDoc = 0; rank < ids.count(); ) {
      MemorySegment memory = section.loadRange(ids.offset(), repeats.getEndOffset() - ids.offset());
      int count = ids.readDocs(memory, nextDoc, docs, docs.length);
      int positionEnd = positionIndex;
      for (int index = 0; index < count; index++, rank++) {
        frequencies[index] = repeats.width() == 0 ? 1 : 1 + (int) repeats.getElement(memory, rank);
        positionEnd += frequencies[index];
      }
      consumer.prefetchDocs(docs, count);
      MemorySegment positionMemory =
          positions.width() == 0
              ? MemorySegment.NULL
              : positions.loadElements(section, positionIndex, positionEnd);
      for (int index = 0; index < count; index++) {
        int frequency = frequencies[index];
        if (frequency == 1) {
          consumer.addPosting(
              docs[index], readPosition(positions, positionMemory, positionIndex++));
          continue;
        }
        if (frequency > docPositions.length) {
          docPositions = ArrayUtil.growNoCopy(docPositions, frequency);
        }
        for (int offset = 0; offset < frequency; offset++) {
          docPositions[offset] = readPosition(positions, positionMemory, positionIndex++);
        }
        consumer.addRepeatedPosting(docs[index], frequency, docPositions, 0);
      }
      nextDoc = docs[count - 1] + 1;
    }
  }

  private static int readPosition(PackedArray positions, MemorySegment memory, int index) {
    return positions.width() == 0 ? 0 : (int) positions.getElement(memory, index);
  }
}
