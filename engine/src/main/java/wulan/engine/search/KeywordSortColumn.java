package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HexFormat;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SortKey;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermSortField;
import wulan.engine.index.Workspace;
import wulan.engine.store.ShardSnapshot;
import wulan.state.mapping.FieldType;

/**
 * A sort key on a keyword, ip or {@code fielddata} text field. A hit's value of an ip is its bytes
 * in hexadecimal, which sorts as the address does; the response shows {@link #formatValue}.
 *
 * @param field null if the index does not map the key's field
 */
record KeywordSortColumn(SortKey.Field key, @Nullable SchemaField field) implements SortColumn {
  private static final int MIN_DOCS_PER_HIT = 16;

  /** Reading postings may take this part of what comparing every document would. */
  private static final int DOCS_PER_POSTING = 2;

  /** Opening a term costs as much as reading this many postings. */
  private static final int POSTINGS_PER_TERM = 8;

  boolean isAddress() {
    return field != null && field.getType() == FieldType.IP;
  }

  @Nullable Object formatValue(@Nullable Object hitValue) {
    return hitValue == null || !isAddress()
        ? hitValue
        : requireNonNull(field).getHandler().formatTerm(toTerm(hitValue.toString()));
  }

  @Override
  public SortField createSortField(ShardSnapshot snapshot) {
    String path = getPath();
    SortedSetSelector.Type selector = getSelector();
    boolean missingLast = key.missing().equals(SortKey.MISSING_LAST);
    if (!hasSubstitute()) {
      return new TermSortField(path, key.descending(), selector, missingLast != key.descending());
    }
    BytesRef missingTerm = toTerm(key.missing());
    return new SortField(
        path,
        new ComputedTermComparatorSource(
            leaf -> {
              SortedDocValues values =
                  SortedSetSelector.wrap(DocValues.getSortedSet(leaf.reader(), path), selector);
              return doc ->
                  values.advanceExact(doc) ? values.lookupOrd(values.ordValue()) : missingTerm;
            }),
        key.descending());
  }

  @Override
  public @Nullable Object toHitValue(@Nullable Object luceneValue, int shardOrdinal) {
    if (!(luceneValue instanceof BytesRef term)) {
      return null;
    }
    return isAddress()
        ? HexFormat.of().formatHex(term.bytes, term.offset, term.offset + term.length)
        : term.utf8ToString();
  }

  @Override
  public @Nullable Object toLuceneValue(@Nullable Object value, int shardOrdinal) {
    return value == null ? null : toTerm(value.toString());
  }

  /** Returns a hit's sort value by random access. */
  @Nullable Object readValue(LeafReader reader, int doc) throws IOException {
    SortedDocValues values =
        SortedSetSelector.wrap(DocValues.getSortedSet(reader, getPath()), getSelector());
    if (values.advanceExact(doc)) {
      return toHitValue(values.lookupOrd(values.ordValue()), 0);
    }
    return hasSubstitute() ? toHitValue(toTerm(key.missing()), 0) : null;
  }

  /**
   * Removes from {@code docs} documents that at least {@code limit} of them precede, by reading the
   * postings of the first terms. It gives up if {@code docs} are too sparse for that to pay.
   *
   * @param tieKeys orders the documents of one term, or is null if further sort keys do
   */
  void retainFirstDocs(
      SegmentIndex index, DocSet docs, int count, int limit, @Nullable Column tieKeys)
      throws IOException {
    Terms terms = field == null || !field.isIndexed() ? null : index.findTerms(getPath());
    if (terms == null
        || !index.hasTermOrdinals()
        || count < (long) MIN_DOCS_PER_HIT * limit
        || !key.missing().equals(SortKey.MISSING_LAST)
        || key.descending() != (key.mode() == SortKey.Mode.MAX)) {
      return;
    }
    long budget = count / DOCS_PER_POSTING;
    if ((double) limit * terms.getDocCount() / count > (double) budget) {
      return;
    }
    DocSet firstDocs = Workspace.getCurrent().acquireEmptySet(docs);
    DocSet termDocs = Workspace.getCurrent().acquireSet();
    TermsEnum cursor = terms.iterator();
    int foundCount = 0;
    for (long step = 0; step < terms.size() && foundCount < limit; step++) {
      cursor.seekExact(key.descending() ? terms.size() - 1 - step : step);
      budget -= POSTINGS_PER_TERM + cursor.docFreq();
      if (budget < 0) {
        break;
      }
      PostingsEnum postings = cursor.postings(null, PostingsEnum.NONE);
      termDocs.clearWithSpan(docs);
      int termDocCount = 0;
      while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        if (docs.containsDoc(postings.docID()) && !firstDocs.containsDoc(postings.docID())) {
          termDocs.addDoc(postings.docID());
          termDocCount++;
        }
      }
      if (tieKeys != null && termDocCount > limit - foundCount) {
        retainLowestKeys(termDocs, tieKeys, limit - foundCount);
      }
      firstDocs.unionSet(termDocs);
      foundCount += termDocCount;
    }
    if (foundCount >= limit) {
      docs.intersectSet(firstDocs);
    }
    Workspace.getCurrent().returnSet(termDocs);
    Workspace.getCurrent().returnSet(firstDocs);
  }

  /** Keeps the {@code keptCount} of {@code docs} that have the lowest {@code keys}. */
  private static void retainLowestKeys(DocSet docs, Column keys, int keptCount) {
    // The heap keeps its highest elements, so it is given the complements.
    LongHeap lowestKeys = new LongHeap(keptCount);
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readValues(keys); count > 0; count = cursor.readValues(keys)) {
      for (int i = 0; i < count; i++) {
        lowestKeys.insertWithOverflow(~cursor.values[i]);
      }
    }
    Workspace.getCurrent().returnBatch(batch);
    keys.retainRange(docs, Long.MIN_VALUE, ~lowestKeys.top());
  }

  private boolean hasSubstitute() {
    return !key.missing().equals(SortKey.MISSING_LAST)
        && !key.missing().equals(SortKey.MISSING_FIRST);
  }

  private String getPath() {
    return field == null ? key.field() : field.getPath();
  }

  private SortedSetSelector.Type getSelector() {
    return key.mode() == SortKey.Mode.MIN ? SortedSetSelector.Type.MIN : SortedSetSelector.Type.MAX;
  }

  private BytesRef toTerm(String text) {
    if (!isAddress()) {
      return new BytesRef(text);
    }
    return text.matches("\\p{XDigit}{32}")
        ? new BytesRef(HexFormat.of().parseHex(text))
        : requireNonNull(field).toTerm(text);
  }
}
