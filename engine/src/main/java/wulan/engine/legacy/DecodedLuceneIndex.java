package wulan.engine.legacy;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.ArrayPostings;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.FieldInfoFactory;
import wulan.engine.index.PositionBatch;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;
import wulan.engine.store.tail.ValueColumn;

/**
 * The index of a segment that release 0.1.0 wrote, which is a Lucene segment. It serves searches
 * until a merge converts the segment, and is that merge's input.
 *
 * <p>A column is decoded when it is first read, from the field's doc values or else from its
 * points. Decoded data is softly referenced, so it takes only heap that is free.
 */
public final class DecodedLuceneIndex implements SegmentIndex {
  /** The postings of a term in fewer documents are decoded for each search. */
  private static final int MIN_CACHED_DOC_FREQ = 256;

  private final LeafReader reader;
  private final FieldInfos fieldInfos;
  private final Cache<String, Column> columns = Caffeine.newBuilder().softValues().build();
  private final Cache<String, Column> norms = Caffeine.newBuilder().softValues().build();
  private final Cache<Term, Postings> postings = Caffeine.newBuilder().softValues().build();

  /** {@code reader} stays open while this index is used. Its deletions are ignored. */
  public DecodedLuceneIndex(LeafReader reader) {
    this.reader = reader;
    List<FieldInfo> infos = new ArrayList<>();
    for (FieldInfo info : reader.getFieldInfos()) {
      infos.add(
          FieldInfoFactory.createFieldInfo(
              info.name,
              info.number,
              info.getIndexOptions(),
              info.hasNorms(),
              getValuesType(info)));
    }
    fieldInfos = new FieldInfos(infos.toArray(FieldInfo[]::new));
  }

  private static DocValuesType getValuesType(FieldInfo info) {
    if (info.getDocValuesType() != DocValuesType.NONE || info.getPointDimensionCount() == 0) {
      return info.getDocValuesType();
    }
    return LuceneColumns.isAddress(info) ? DocValuesType.SORTED_SET : DocValuesType.SORTED_NUMERIC;
  }

  @Override
  public int getMaxDoc() {
    return reader.maxDoc();
  }

  @Override
  public FieldInfos getFieldInfos() {
    return fieldInfos;
  }

  @Override
  public @Nullable Terms findTerms(String field) throws IOException {
    Terms terms = reader.terms(field);
    return terms == null ? null : new CancellableTerms(terms);
  }

  @Override
  public boolean hasTermOrdinals() {
    return false;
  }

  @Override
  public TermLookup startLookup(String field, BytesRef term) {
    return new TermLookup() {
      @Override
      public @Nullable Postings findPostings() throws IOException {
        return DecodedLuceneIndex.this.findPostings(field, term);
      }
    };
  }

  @Override
  public @Nullable Postings findPostings(String field, BytesRef term) throws IOException {
    Term key = new Term(field, term);
    Postings cached = postings.getIfPresent(key);
    if (cached != null) {
      return cached;
    }
    TermsEnum terms = Terms.getTerms(reader, field).iterator();
    if (!terms.seekExact(term)) {
      return null;
    }
    Postings decoded = decodePostings(key, terms);
    if (decoded.getDocFreq() >= MIN_CACHED_DOC_FREQ) {
      postings.put(key, decoded);
    }
    return decoded;
  }

  private Postings decodePostings(Term term, TermsEnum terms) throws IOException {
    int[] docs = new int[terms.docFreq()];
    int[] frequencies = new int[terms.totalTermFreq() > docs.length ? docs.length : 0];
    FixedBitSet docSet =
        docs.length > DocSet.countBlocks(getMaxDoc()) ? new FixedBitSet(getMaxDoc()) : null;
    PostingsEnum iterator = terms.postings(null, PostingsEnum.FREQS);
    for (int i = 0; i < docs.length; i++) {
      docs[i] = iterator.nextDoc();
      if (frequencies.length > 0) {
        frequencies[i] = iterator.freq();
      }
      if (docSet != null) {
        docSet.set(docs[i]);
      }
    }
    return new ArrayPostings(docs, 0, docs.length, 1, docSet == null ? null : docSet.getBits()) {
      @Override
      public int readPositions(int[] batchDocs, int from, int to, PositionBatch batch) {
        try {
          TermsEnum found = requireNonNull(findTerms(term.field())).iterator();
          found.seekExact(term.bytes());
          return batch.readIterator(
              found.postings(null, PostingsEnum.POSITIONS), batchDocs, from, to);
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }

      @Override
      protected int getFrequency(int index) {
        return frequencies.length == 0 ? 1 : frequencies[index];
      }
    };
  }

  @Override
  public @Nullable Column findNorms(String field) throws IOException {
    return findCachedColumn(norms, field, this::decodeNorms);
  }

  @Override
  public @Nullable Column findColumn(String field) throws IOException {
    return findCachedColumn(columns, field, new LuceneColumns(reader)::openColumn);
  }

  /** Concurrent searches wait for one decoding of a field. */
  private @Nullable Column findCachedColumn(
      Cache<String, Column> cache, String field, IOFunction<FieldInfo, @Nullable Column> decoder)
      throws IOException {
    FieldInfo info = reader.getFieldInfos().fieldInfo(field);
    if (info == null) {
      return null;
    }
    try {
      return cache
          .asMap()
          .computeIfAbsent(
              field,
              _ -> {
                try {
                  return decoder.apply(info);
                } catch (IOException exception) {
                  throw new UncheckedIOException(exception);
                }
              });
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  private @Nullable Column decodeNorms(FieldInfo info) throws IOException {
    NumericDocValues values = reader.getNormValues(info.name);
    ValueColumn column = new ValueColumn();
    while (values != null && values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      column.addValue(Byte.toUnsignedLong((byte) values.longValue()));
      column.finishDocument(values.docID());
    }
    return column.createView(null);
  }

  /** Intersects with an automaton through its iterator, so that a pattern's scan can be stopped. */
  private static final class CancellableTerms extends FilterLeafReader.FilterTerms {
    CancellableTerms(Terms terms) {
      super(terms);
    }

    @Override
    public TermsEnum iterator() throws IOException {
      Cancellation cancellation = Cancellation.getCurrent();
      return new FilterLeafReader.FilterTermsEnum(in.iterator()) {
        @Override
        public @Nullable BytesRef next() throws IOException {
          cancellation.countSteps(1);
          return in.next();
        }
      };
    }
  }
}
