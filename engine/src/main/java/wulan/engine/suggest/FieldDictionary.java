package wulan.engine.suggest;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.Cancellation;
import wulan.engine.index.FuzzyMatcher;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;

/** The terms of one field in one shard. Every count is of live documents. Used by one thread. */
final class FieldDictionary {
  /** {@code terms} include those of deleted documents. */
  private record Segment(SegmentReader reader, SegmentIndex index, Terms terms) {}

  /** A live term that is {@code editCount} edits from a word. */
  record SimilarTerm(BytesRef term, int editCount, long docCount) {
    private SimilarTerm addDocuments(SimilarTerm other) {
      return new SimilarTerm(term, editCount, docCount + other.docCount);
    }
  }

  private static final int MAX_CACHED_TERM_COUNT = 10_000;

  private final String field;
  private final int shardDocCount;
  private final List<Segment> segments = new ArrayList<>();
  private final Cancellation cancellation = Cancellation.getCurrent();
  private final Map<String, Long> occurrenceCounts = new HashMap<>();

  FieldDictionary(IndexReader reader, String field) throws IOException {
    this.field = field;
    shardDocCount = reader.numDocs();
    for (LeafReaderContext leaf : reader.leaves()) {
      SegmentIndex index = SegmentReader.getIndex(leaf);
      Terms terms = index.findTerms(field);
      if (terms != null) {
        segments.add(new Segment((SegmentReader) leaf.reader(), index, terms));
      }
    }
  }

  /** Returns the number of documents of the shard, with or without the field. */
  int getShardDocCount() {
    return shardDocCount;
  }

  /** Returns the number of occurrences of all terms. */
  long countTokens() throws IOException {
    long tokenCount = 0;
    for (Segment segment : segments) {
      tokenCount += requireNonNull(segment.reader.terms(field)).getSumTotalTermFreq();
    }
    return tokenCount;
  }

  long countDocuments(String text) throws IOException {
    BytesRef term = new BytesRef(text);
    long docCount = 0;
    for (Segment segment : segments) {
      docCount += countLiveDocs(segment, term);
    }
    return docCount;
  }

  private int countLiveDocs(Segment segment, BytesRef term) throws IOException {
    cancellation.countSteps(1);
    Postings postings = segment.index.findPostings(field, term);
    return postings == null ? 0 : segment.reader.countLiveDocs(postings);
  }

  long countOccurrences(String text) throws IOException {
    Long cached = occurrenceCounts.get(text);
    if (cached != null) {
      return cached;
    }
    BytesRef term = new BytesRef(text);
    long count = 0;
    for (Segment segment : segments) {
      cancellation.countSteps(1);
      TermsEnum cursor = segment.terms.iterator();
      count += cursor.seekExact(term) ? countOccurrences(segment, cursor) : 0;
    }
    if (occurrenceCounts.size() < MAX_CACHED_TERM_COUNT) {
      occurrenceCounts.put(text, count);
    }
    return count;
  }

  private long countOccurrences(Segment segment, TermsEnum cursor) throws IOException {
    FixedBitSet liveDocs = segment.reader.getLiveDocs();
    if (liveDocs == null) {
      return cursor.totalTermFreq();
    } else if (cursor.totalTermFreq() == cursor.docFreq()) {
      return countLiveDocs(segment, cursor.term());
    }
    long count = 0;
    PostingsEnum postings = cursor.postings(null, PostingsEnum.FREQS);
    for (int doc = postings.nextDoc(); doc != PostingsEnum.NO_MORE_DOCS; doc = postings.nextDoc()) {
      count += liveDocs.get(doc) ? postings.freq() : 0;
    }
    return count;
  }

  /** Returns the live terms that {@code matcher} finds, without the word itself. */
  Map<BytesRef, SimilarTerm> findSimilarTerms(FuzzyMatcher matcher) throws IOException {
    Map<BytesRef, SimilarTerm> similarTerms = new HashMap<>();
    for (Segment segment : segments) {
      for (FuzzyMatcher.Match match : matcher.findMatches(segment.terms)) {
        int docCount = match.editCount() == 0 ? 0 : countLiveDocs(segment, match.term());
        if (docCount > 0) {
          similarTerms.merge(
              match.term(),
              new SimilarTerm(match.term(), match.editCount(), docCount),
              SimilarTerm::addDocuments);
        }
      }
    }
    return similarTerms;
  }
}
