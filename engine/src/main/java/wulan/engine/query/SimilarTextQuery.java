package wulan.engine.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.similarities.ClassicSimilarity;
import wulan.api.document.SourcePaths;
import wulan.engine.analysis.ListLines;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.index.IdentityQuery;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.state.index.IndexSettings;

/**
 * The query of more_like_this, which selects its terms by each shard's frequencies. It equals only
 * itself.
 */
final class SimilarTextQuery extends IdentityQuery {
  /** The most tokens of one text that count. */
  private static final int MAX_TOKEN_COUNT = 5000;

  /** A map entry with its term, without the bytes of the term. */
  private static final int BYTES_PER_TERM = 96;

  private record ScoredTerm(Term term, float score) {}

  private final wulan.api.query.Query.MoreLikeThis request;
  private final Set<String> stopWords;
  private final Set<String> paths = new TreeSet<>();

  /** How often each term occurs in the request's texts. */
  private final Map<Term, Integer> textFrequencies = new HashMap<>();

  /** How often each term would be indexed for the request's documents. */
  private final Map<Term, Integer> documentFrequencies = new HashMap<>();

  SimilarTextQuery(Compilation compilation, wulan.api.query.Query.MoreLikeThis request) {
    IndexSchema schema = compilation.schema;
    this.request = request;
    stopWords = Set.copyOf(ListLines.readWords(request.selection().stopWords()));
    compilation.countLeaf();
    for (String pattern :
        request.fields().isEmpty()
            ? IndexSettings.DEFAULT_FIELD.getValue(schema.getSettings())
            : request.fields()) {
      for (SchemaField field : schema.findFields(pattern)) {
        PatternQueries.checkNotKeyed(field, "more_like_this");
        if (!PatternQueries.supportsPatterns(field)
            && !Wildcards.isPattern(pattern)
            && !request.skipsUnsupportedFields()) {
          throw WulanException.createIllegalArgument(
              "more_like_this only supports text/keyword fields: [" + pattern + "]");
        } else if (PatternQueries.supportsPatterns(field) && paths.add(field.getPath())) {
          Analyzer searchAnalyzer =
              FieldMatch.selectAnalyzer(compilation, field, request.analyzer(), false);
          countTerms(field, searchAnalyzer, request.texts(), textFrequencies);
          List<JsonNode> documents = request.documents();
          int storedCount = request.storedDocumentCount();
          countDocumentTerms(schema, field, documents.subList(storedCount, documents.size()));
          compilation.storedTextBudget.runInSharedScope(
              () -> {
                countDocumentTerms(schema, field, documents.subList(0, storedCount));
                return true;
              });
        }
      }
    }
  }

  private void countDocumentTerms(IndexSchema schema, SchemaField field, List<JsonNode> documents) {
    for (JsonNode document : documents) {
      countTerms(
          field,
          field.getIndexAnalyzer().analyzer(),
          SourcePaths.findTexts(document, schema.listSourcePaths(field)),
          documentFrequencies);
    }
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    IndexReader reader = searcher.getIndexReader();
    // The limit of terms applies to each field of documents, and to all fields of texts together.
    Map<String, Map<Term, Integer>> frequenciesByField = new TreeMap<>();
    documentFrequencies.forEach(
        (term, count) ->
            frequenciesByField
                .computeIfAbsent(term.field(), _ -> new HashMap<>())
                .put(term, count));
    return new BooleanQuery.Builder()
        .add(createTermsQuery(reader, frequenciesByField.values()), Occur.SHOULD)
        .add(createTermsQuery(reader, List.of(textFrequencies)), Occur.SHOULD)
        .build();
  }

  private Query createTermsQuery(IndexReader reader, Collection<Map<Term, Integer>> groups)
      throws IOException {
    BooleanQuery.Builder anyTerm = new BooleanQuery.Builder();
    for (Map<Term, Integer> frequencies : groups) {
      addBestTerms(reader, frequencies, IndexSearcher.getMaxClauseCount() / groups.size(), anyTerm);
    }
    return MinimumShouldMatch.applyMinimum(anyTerm.build(), request.minimumShouldMatch());
  }

  /** Adds the terms with the highest product of term frequency and IDF. */
  private void addBestTerms(
      IndexReader reader,
      Map<Term, Integer> frequencies,
      int maxClauseCount,
      BooleanQuery.Builder anyTerm)
      throws IOException {
    var selection = request.selection();
    ClassicSimilarity similarity = new ClassicSimilarity();
    List<ScoredTerm> terms = new ArrayList<>();
    for (Map.Entry<Term, Integer> entry : frequencies.entrySet()) {
      int docFreq =
          entry.getValue() < selection.minTermFrequency() ? 0 : reader.docFreq(entry.getKey());
      if (docFreq >= Math.max(1, selection.minDocFrequency())
          && docFreq <= selection.maxDocFrequency()) {
        float idf = similarity.idf(docFreq, reader.numDocs());
        terms.add(new ScoredTerm(entry.getKey(), entry.getValue() * idf));
      }
    }
    terms.sort(Comparator.comparing(ScoredTerm::score).reversed().thenComparing(ScoredTerm::term));
    List<ScoredTerm> selected =
        terms.subList(
            0, Math.min(terms.size(), Math.min(selection.maxTermCount(), maxClauseCount)));
    for (ScoredTerm scored : selected) {
      float boost = selection.boostFactor() * scored.score() / selected.getLast().score();
      anyTerm.add(
          Compilation.applyBoost(new TermQuery(scored.term()), boost > 0 ? boost : 1),
          Occur.SHOULD);
    }
  }

  private void countTerms(
      SchemaField field, Analyzer analyzer, List<String> texts, Map<Term, Integer> frequencies) {
    var selection = request.selection();
    for (String text : texts) {
      try (TokenStream stream = analyzer.tokenStream(field.getPath(), text)) {
        CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
        stream.reset();
        for (int count = 0; count < MAX_TOKEN_COUNT && stream.incrementToken(); count++) {
          String word = term.toString();
          if (word.length() >= selection.minWordLength()
              && (selection.maxWordLength() == 0 || word.length() <= selection.maxWordLength())
              && !stopWords.contains(word)) {
            if (frequencies.merge(new Term(field.getPath(), word), 1, Integer::sum) == 1) {
              TaskMemory.reserveBytes(BYTES_PER_TERM + 3L * word.length());
            }
          }
        }
        stream.end();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  @Override
  public void visit(QueryVisitor visitor) {
    paths.forEach(visitor::acceptField);
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return "more_like_this(" + paths + ")";
  }
}
