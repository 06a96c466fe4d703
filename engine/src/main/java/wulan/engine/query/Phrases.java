package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;

/**
 * Builds phrase queries from token streams. If {@code expansionCount} is positive, the last term is
 * a prefix that stands for at most that many terms.
 */
final class Phrases {
  private Phrases() {}

  static Query createPhraseQuery(
      SchemaField field, TokenStream stream, int slop, int expansionCount) throws IOException {
    NavigableMap<Integer, List<Term>> termsByPosition = readTerms(field, stream);
    if (termsByPosition.size() > 1) {
      checkPositions(field);
    }
    if (expansionCount > 0) {
      return new PhrasePrefixQuery(termsByPosition, slop, expansionCount);
    } else if (termsByPosition.values().stream().anyMatch(terms -> terms.size() > 1)) {
      return createMultiPhraseQuery(termsByPosition, slop);
    }
    PhraseQuery.Builder phrase = new PhraseQuery.Builder().setSlop(slop);
    termsByPosition.forEach((position, terms) -> phrase.add(terms.getFirst(), position));
    return phrase.build();
  }

  static Query createMultiPhraseQuery(NavigableMap<Integer, List<Term>> termsByPosition, int slop) {
    MultiPhraseQuery.Builder phrase = new MultiPhraseQuery.Builder().setSlop(slop);
    termsByPosition.forEach((position, terms) -> phrase.add(terms.toArray(Term[]::new), position));
    return phrase.build();
  }

  /** Builds a span query for a stream with alternatives of several terms, as OpenSearch does. */
  static Query createGraphQuery(SchemaField field, TokenStream stream, int slop, int expansionCount)
      throws IOException {
    checkPositions(field);
    stream.reset();
    GraphTokenStreamFiniteStrings graph = new GraphTokenStreamFiniteStrings(stream);
    int[] cutPoints = graph.articulationPoints();
    List<SpanQuery> sections = new ArrayList<>();
    for (int i = 0; i <= cutPoints.length; i++) {
      boolean isLast = i == cutPoints.length;
      int start = i == 0 ? 0 : cutPoints[i - 1];
      Iterator<TokenStream> paths = graph.getFiniteStrings(start, isLast ? -1 : cutPoints[i]);
      List<SpanQuery> alternatives = new ArrayList<>();
      while (paths.hasNext()) {
        alternatives.add(
            createPathQuery(
                field, paths.next(), graph.hasSidePath(start), isLast ? expansionCount : 0));
        checkTermCount(alternatives.size() + sections.size());
      }
      if (!alternatives.isEmpty()) {
        sections.add(
            alternatives.size() == 1
                ? alternatives.getFirst()
                : new SpanOrQuery(alternatives.toArray(SpanQuery[]::new)));
      }
    }
    return joinInOrder(sections, slop);
  }

  private static SpanQuery createPathQuery(
      SchemaField field, TokenStream path, boolean keepsGaps, int expansionCount)
      throws IOException {
    NavigableMap<Integer, List<Term>> termsByPosition = readTerms(field, path);
    SpanNearQuery.Builder phrase = SpanNearQuery.newOrderedNearQuery(field.getPath());
    int nextPosition = 0;
    for (Map.Entry<Integer, List<Term>> entry : termsByPosition.entrySet()) {
      Term term = entry.getValue().getFirst();
      boolean isPrefix = expansionCount > 0 && entry.getKey().equals(termsByPosition.lastKey());
      SpanQuery clause =
          isPrefix ? createPrefixSpan(term, expansionCount) : new SpanTermQuery(term);
      if (termsByPosition.size() == 1) {
        return clause;
      } else if (keepsGaps && entry.getKey() > nextPosition) {
        phrase.addGap(entry.getKey() - nextPosition);
      }
      phrase.addClause(clause);
      nextPosition = entry.getKey() + 1;
    }
    return phrase.build();
  }

  private static SpanQuery createPrefixSpan(Term prefix, int expansionCount) {
    PatternQueries.checkLength(prefix.bytes().length);
    var query = new SpanMultiTermQueryWrapper<>(new PrefixQuery(prefix));
    query.setRewriteMethod(
        new SpanMultiTermQueryWrapper.TopTermsSpanBooleanQueryRewrite(
            Math.min(expansionCount, IndexSearcher.getMaxClauseCount())));
    return query;
  }

  private static SpanQuery joinInOrder(List<SpanQuery> clauses, int slop) {
    return clauses.size() == 1
        ? clauses.getFirst()
        : new SpanNearQuery(clauses.toArray(SpanQuery[]::new), slop, true);
  }

  private static NavigableMap<Integer, List<Term>> readTerms(SchemaField field, TokenStream stream)
      throws IOException {
    TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
    PositionIncrementAttribute increment = stream.getAttribute(PositionIncrementAttribute.class);
    NavigableMap<Integer, List<Term>> termsByPosition = new TreeMap<>();
    int position = -1;
    stream.reset();
    for (int termCount = 1; stream.incrementToken(); termCount++) {
      checkTermCount(termCount);
      position += increment.getPositionIncrement();
      termsByPosition
          .computeIfAbsent(position, _ -> new ArrayList<>())
          .add(new Term(field.getPath(), term.getBytesRef()));
    }
    return termsByPosition;
  }

  private static void checkTermCount(int termCount) {
    if (termCount > IndexSearcher.getMaxClauseCount()) {
      throw new IndexSearcher.TooManyClauses();
    }
  }

  private static void checkPositions(SchemaField field) {
    if (!field.getMapping().hasPositions()) {
      throw WulanException.createIllegalArgument(
          "field:["
              + field.getPath()
              + "] was indexed without position data; cannot run PhraseQuery");
    }
  }
}
