package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.queries.mlt.MoreLikeThis;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import wulan.api.document.SourcePaths;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.IndexSettings;

/**
 * The query of more_like_this, which selects its terms by each shard's frequencies. It equals only
 * itself.
 */
final class SimilarTextQuery extends Query {
  private final wulan.api.query.Query.MoreLikeThis request;
  private final Analyzer analyzer;
  private final Map<String, Collection<Object>> textsByField = new TreeMap<>();

  SimilarTextQuery(Compilation compilation, wulan.api.query.Query.MoreLikeThis request) {
    IndexSchema schema = compilation.schema;
    this.request = request;
    analyzer =
        request.analyzer() == null
            ? schema.getIndexAnalyzer()
            : schema.getAnalyzer(request.analyzer());
    compilation.countLeaf();
    for (String pattern :
        request.fields().isEmpty()
            ? IndexSettings.DEFAULT_FIELD.getValue(schema.getSettings())
            : request.fields()) {
      for (SchemaField field : schema.findFields(pattern)) {
        if (PatternQueries.supportsPatterns(field)) {
          textsByField.put(field.getPath(), listTexts(schema.listSourcePaths(field)));
        } else if (!Wildcards.isPattern(pattern)) {
          throw WulanException.createIllegalArgument(
              "more_like_this only supports text/keyword fields: [" + pattern + "]");
        }
      }
    }
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    var selection = request.selection();
    MoreLikeThis selector = new MoreLikeThis(searcher.getIndexReader());
    selector.setAnalyzer(analyzer);
    selector.setFieldNames(textsByField.keySet().toArray(String[]::new));
    selector.setMaxQueryTerms(selection.maxTermCount());
    selector.setMinTermFreq(selection.minTermFrequency());
    selector.setMinDocFreq(selection.minDocFrequency());
    selector.setMaxDocFreq(selection.maxDocFrequency());
    selector.setMinWordLen(selection.minWordLength());
    selector.setMaxWordLen(selection.maxWordLength());
    selector.setStopWords(Set.copyOf(selection.stopWords()));
    selector.setBoost(selection.boostFactor() > 0);
    selector.setBoostFactor(selection.boostFactor());
    return MinimumShouldMatch.applyMinimum(
        selector.like(textsByField), request.minimumShouldMatch());
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return "more_like_this(" + textsByField.keySet() + ")";
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }

  private List<Object> listTexts(List<String> sourcePaths) {
    List<Object> texts = new ArrayList<>(request.texts());
    request
        .documents()
        .forEach(document -> texts.addAll(SourcePaths.findTexts(document, sourcePaths)));
    return texts;
  }
}
