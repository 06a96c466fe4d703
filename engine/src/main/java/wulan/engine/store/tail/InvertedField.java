package wulan.engine.store.tail;

import org.apache.lucene.index.FieldInvertState;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.Impacts;

/** Inverts one field as {@link IndexWriter} does, without offsets or payloads. One thread. */
final class InvertedField {
  private final String name;
  private final IndexOptions options;
  private final TermDictionary dictionary = new TermDictionary();
  private final PostingLists lists;
  private final @Nullable ValueColumn norms;
  private final ValueColumn lengths = new ValueColumn();

  /** With frequencies, the number of distinct terms of each document, by its rank in lengths. */
  private int[] uniqueTermCounts = {};

  private int finishedDocCount;
  private int docCount;
  private int minNorm = 0xFF;
  private long postingCount;
  private long occurrenceCount;

  // The state of the current document.
  private int position = -1;
  private int length;
  private int overlapCount;
  private int uniqueTermCount;

  InvertedField(String name, ValueKind kind) {
    this.name = name;
    options = kind.indexOptions();
    lists = new PostingLists(options != IndexOptions.DOCS);
    norms = kind.hasNorms() ? new ValueColumn() : null;
  }

  IndexOptions getOptions() {
    return options;
  }

  @Nullable ValueColumn getNorms() {
    return norms;
  }

  /** Adds the tokens of the value at which {@code reader} is. */
  void addTokens(int doc, AnalyzedDocument.Reader reader, TokenBatch batch) {
    for (int increment = reader.readIncrement();
        increment != AnalyzedDocument.Reader.END_OF_TOKENS;
        increment = reader.readIncrement()) {
      batch.addToken(reader.readTerm(), countToken(increment));
      if (batch.count == TokenBatch.CAPACITY) {
        drainBatch(doc, batch);
      }
    }
    advancePosition(reader.readGap());
    drainBatch(doc, batch);
  }

  /** Adds a value that is one term, and returns the term's ID. */
  int addTerm(int doc, BytesRef term) {
    int termId = dictionary.addTerm(term);
    addOccurrence(doc, termId, countToken(1));
    return termId;
  }

  TermDictionary getDictionary() {
    return dictionary;
  }

  private void drainBatch(int doc, TokenBatch batch) {
    dictionary.prefetchTerms(batch);
    lists.prefetchLists(batch);
    for (int index = 0; index < batch.count; index++) {
      addOccurrence(doc, dictionary.addTerm(batch, index), batch.positions[index]);
    }
    batch.count = 0;
  }

  /** Returns the position of the next token. */
  private int countToken(int positionIncrement) {
    advancePosition(positionIncrement);
    length++;
    if (positionIncrement == 0) {
      overlapCount++;
    }
    return Math.max(position, 0);
  }

  private void addOccurrence(int doc, int termId, int termPosition) {
    if (lists.addOccurrence(termId, doc, termPosition)) {
      uniqueTermCount++;
    }
  }

  /** Saturates, because an operation is already committed and must not fail here. */
  private void advancePosition(long increment) {
    position = (int) Math.min(position + increment, IndexWriter.MAX_POSITION);
  }

  void finishDocument(int doc) {
    if (norms != null) {
      int norm = length == 0 ? 0 : Byte.toUnsignedInt((byte) computeNorm());
      minNorm = length == 0 ? minNorm : Math.min(minNorm, norm);
      norms.addValue(norm);
      norms.finishDocument(doc);
    }
    lengths.addValue(options == IndexOptions.DOCS ? uniqueTermCount : length);
    lengths.finishDocument(doc);
    if (options != IndexOptions.DOCS) {
      if (finishedDocCount == uniqueTermCounts.length) {
        uniqueTermCounts = TailArrays.growArray(uniqueTermCounts, finishedDocCount + 1);
      }
      uniqueTermCounts[finishedDocCount] = uniqueTermCount;
    }
    finishedDocCount++;
    docCount += length == 0 ? 0 : 1;
    postingCount += uniqueTermCount;
    occurrenceCount += options == IndexOptions.DOCS ? uniqueTermCount : length;
    position = -1;
    length = 0;
    overlapCount = 0;
    uniqueTermCount = 0;
  }

  private long computeNorm() {
    // At least one token counts, because a norm of 0 means that the field has no terms.
    int countedOverlaps = Math.min(overlapCount, length - 1);
    return IndexSearcher.getDefaultSimilarity()
        .computeNorm(
            new FieldInvertState(
                Version.LATEST.major,
                name,
                options,
                position,
                length,
                countedOverlaps,
                0,
                0,
                uniqueTermCount));
  }

  /**
   * Returns the documents below {@code docLimit}, which are finished, or null if none has a term.
   * Takes time in proportion to the later documents and their new terms.
   */
  @Nullable TailTerms createView(int docLimit) {
    int visibleDocCount = docCount;
    long visiblePostingCount = postingCount;
    long visibleOccurrenceCount = occurrenceCount;
    for (int rank = lengths.countDocs(docLimit); rank < finishedDocCount; rank++) {
      long docLength = lengths.getFirstValue(rank);
      visibleDocCount -= Long.signum(docLength);
      visiblePostingCount -= options == IndexOptions.DOCS ? docLength : uniqueTermCounts[rank];
      visibleOccurrenceCount -= docLength;
    }
    if (visibleDocCount == 0) {
      return null;
    }
    // Terms get their IDs in the order of their first documents.
    int termCount = dictionary.getTermCount();
    while (lists.getFirstDoc(termCount - 1) >= docLimit) {
      termCount--;
    }
    FieldTerms.Statistics statistics =
        new FieldTerms.Statistics(
            termCount, visibleDocCount, visiblePostingCount, visibleOccurrenceCount);
    return new TailTerms(
        dictionary.createView(termCount),
        lists,
        options,
        docLimit,
        norms == null ? Impacts.DEFAULT_NORM : minNorm,
        lengths.createView(null, docLimit),
        statistics);
  }

  long getMemoryBytes() {
    return dictionary.getMemoryBytes()
        + lists.getMemoryBytes()
        + lengths.getMemoryBytes()
        + (long) Integer.BYTES * uniqueTermCounts.length
        + (norms == null ? 0 : norms.getMemoryBytes());
  }
}
