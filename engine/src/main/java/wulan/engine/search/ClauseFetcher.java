package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Highlight;
import wulan.api.query.Query.Nested;
import wulan.api.search.Hit;
import wulan.engine.percolate.PercolateQuery;
import wulan.engine.percolate.PercolationFetcher;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;

/**
 * Adds {@code matched_queries}, {@code inner_hits} and the slots of {@code percolate} to the hits
 * of one level. Not thread-safe.
 */
final class ClauseFetcher {
  private final QueryCompiler compiler;
  private final @Nullable String nestedPath;
  private final boolean includeScores;
  private final Map<String, Query> namedQueries = new LinkedHashMap<>();
  private final Map<String, InnerHitsFetcher> innerHitsFetchers = new LinkedHashMap<>();

  private final List<PercolateQuery> percolateQueries = new ArrayList<>(0);
  private @Nullable Highlight percolateHighlight;

  /** {@code nestedPath} is the level of the hits; null for top-level documents. */
  ClauseFetcher(QueryCompiler compiler, @Nullable String nestedPath, boolean includeScores) {
    this.compiler = compiler;
    this.nestedPath = nestedPath;
    this.includeScores = includeScores;
  }

  /** Adds the clauses of {@code query}. A repeated name of inner hits is a 400. */
  void addClauses(wulan.api.query.@Nullable Query query) {
    if (query == null || !NamedQueries.mayContainName(query)) {
      return;
    }
    QueryCompiler.FetchClauses clauses = compiler.collectFetchClauses(query, nestedPath);
    namedQueries.putAll(clauses.namedQueries());
    percolateQueries.addAll(clauses.percolateQueries());
    for (Nested nested : clauses.innerHitsQueries()) {
      String name = requireNonNull(nested.innerHits()).name();
      if (innerHitsFetchers.put(
              name, new InnerHitsFetcher(nested, compiler, nestedPath, includeScores))
          != null) {
        throw WulanException.createIllegalArgument(
            "[inner_hits] already contains an entry for key [" + name + "]");
      }
    }
  }

  /** Highlights the documents of {@code percolate} queries with {@code highlight}, unless null. */
  void setPercolateHighlight(@Nullable Highlight highlight) {
    percolateHighlight = highlight;
  }

  /** Keeps only the named queries of the clauses that were added. */
  void removeInnerHits() {
    innerHitsFetchers.clear();
  }

  boolean isEmpty() {
    return namedQueries.isEmpty() && innerHitsFetchers.isEmpty() && percolateQueries.isEmpty();
  }

  /** {@code searcher} searches {@code snapshot}, in which {@code hit} was found. */
  void addExtras(ShardSnapshot snapshot, IndexSearcher searcher, Hit hit, ObjectNode extras)
      throws IOException {
    for (Map.Entry<String, Query> named : namedQueries.entrySet()) {
      Explanation match =
          searcher.explain(
              includeScores ? named.getValue() : new ConstantScoreQuery(named.getValue()),
              hit.doc());
      if (match.isMatch() && includeScores) {
        extras
            .withObjectProperty("matched_queries")
            .put(named.getKey(), match.getValue().floatValue());
      } else if (match.isMatch()) {
        extras.withArrayProperty("matched_queries").add(named.getKey());
      }
    }
    LeafReaderContext leaf = HitFetcher.findLeaf(snapshot, hit.doc());
    // The caller counts the hit only once it is complete, which can be after the heap is exhausted.
    try (ResponseBudget budget = MemoryBudgets.getCurrent().createResponseBudget()) {
      PercolationFetcher.addExtras(
          percolateQueries, percolateHighlight, leaf, hit.doc() - leaf.docBase, budget, extras);
      for (Map.Entry<String, InnerHitsFetcher> entry : innerHitsFetchers.entrySet()) {
        extras
            .withObjectProperty("inner_hits")
            .putObject(entry.getKey())
            .set("hits", entry.getValue().fetchInnerHits(snapshot, searcher, hit, budget));
      }
    }
  }
}
