package wulan.engine.query;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import wulan.api.query.Query.Knn;
import wulan.engine.document.SchemaField;
import wulan.engine.field.VectorHandler;
import wulan.engine.index.IdentityQuery;
import wulan.engine.vector.NeighborRequest;
import wulan.engine.vector.VectorRows;
import wulan.engine.vector.VectorScorer;
import wulan.runtime.WulanException;
import wulan.state.mapping.VectorFormat;

/**
 * Matches a shard's nearest neighbors among the matches of a filter. It rewrites to their documents
 * and scores, which it keeps so that every pass of a search sees the same ones. Thread-safe.
 */
public final class KnnQuery extends IdentityQuery {
  /** A searcher of a shard. */
  public interface Evaluator {
    /** Returns a query with the documents and scores of the shard's neighbors. */
    Query findNeighbors(KnnQuery query) throws IOException;
  }

  private final NeighborRequest request;
  private final Query filter;
  private final Map<IndexReader, Query> neighborsByReader = new ConcurrentHashMap<>();

  private KnnQuery(NeighborRequest request, Query filter) {
    this.request = request;
    this.filter = filter;
  }

  static Query compileQuery(Compilation compilation, Knn knn) {
    compilation.countLeaf();
    SchemaField field = compilation.findLeafField(knn.field());
    if (field == null && knn.ignoreUnmapped()) {
      return Compilation.MATCH_NONE;
    }
    if (field == null || !(field.getHandler() instanceof VectorHandler handler)) {
      throw WulanException.createIllegalArgument(
          "Field '" + knn.field() + "' is not knn_vector type.");
    }
    VectorFormat format = handler.getFormat();
    VectorRows.checkVector(format, knn.vector());
    VectorScorer scorer = new VectorScorer(format.space(), knn.vector());
    float minScore = knn.minScore() == null ? 0 : knn.minScore();
    if (knn.maxDistance() != null) {
      if (knn.maxDistance() < 0 && format.space() != VectorFormat.Space.INNERPRODUCT) {
        throw WulanException.createIllegalArgument(
            "[knn] requires a [max_distance] of at least 0 in this space, but was [%s]"
                .formatted(knn.maxDistance()));
      }
      minScore = scorer.convertDistance(knn.maxDistance());
    }
    KnnScope scope = compilation.compiler.getKnnScope();
    scope.fields().add(field.getPath());
    BooleanQuery.Builder filter =
        new BooleanQuery.Builder()
            .add(
                Objects.requireNonNullElse(
                    compilation.compiler.compileAliasFilter(), Compilation.MATCH_ALL),
                Occur.FILTER);
    if (knn.filter() != null) {
      filter.add(compilation.compileRoot(knn.filter()), Occur.FILTER);
    }
    int limit = knn.neighborCount() == 0 ? NeighborRequest.UNLIMITED : knn.neighborCount();
    return new KnnQuery(
        new NeighborRequest(
            field.getPath(),
            format,
            scorer,
            limit,
            minScore,
            limit != NeighborRequest.UNLIMITED && !scope.isRepeatable(),
            knn.minProbeCount()),
        filter.build());
  }

  public NeighborRequest getRequest() {
    return request;
  }

  /** Returns what a neighbor must match, including the filter of the searched alias. */
  public Query getFilter() {
    return filter;
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    // The searcher of a shared index throws here, so that the search runs on the shards.
    IndexReader reader = searcher.getIndexReader();
    if (!(searcher instanceof Evaluator evaluator)) {
      return Compilation.MATCH_NONE; // A highlighter looks for terms.
    }
    Query neighbors = neighborsByReader.get(reader);
    if (neighbors == null) {
      neighbors = evaluator.findNeighbors(this);
      neighborsByReader.put(reader, neighbors);
    }
    return neighbors;
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String defaultField) {
    return "knn(" + request.field() + ")";
  }
}
