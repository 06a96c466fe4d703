package wulan.engine.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import wulan.api.write.WriteFilter;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.document.Similarities;
import wulan.engine.index.SegmentReader;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.engine.store.tail.TailIndex;
import wulan.engineapi.document.FilterCompiler;
import wulan.engineapi.store.Operation;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/** Matches a query against one document, in an in-memory index that holds nothing else. */
public record SourceMatcher(IndexSchemas schemas) implements FilterCompiler {
  @Override
  public Matcher compileFilter(IndexMetadata index, WriteFilter filter) {
    IndexSchema schema = schemas.getSchema(index);
    Query query = new QueryCompiler(index, schema, filter.nowMillis()).compileQuery(filter.query());
    if (query instanceof MatchAllDocsQuery) {
      return _ -> true;
    }
    return operation -> {
      try {
        return matchesBlock(query, schema, createBlock(schema, operation));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      } catch (RuntimeException exception) {
        throw QueryCompiler.translateFailure(exception);
      }
    };
  }

  /**
   * Like the shard's index, the block lacks the fields that were mapped after the write, and has no
   * field of a source that cannot be indexed.
   */
  private static List<Document> createBlock(IndexSchema schema, Operation operation) {
    List<Document> block;
    try {
      block = schema.parseDocument(operation);
    } catch (WulanException _) {
      block = List.of(new Document());
    }
    MetaFields.addFields(block, operation);
    return block;
  }

  private static boolean matchesBlock(Query query, IndexSchema schema, List<Document> block)
      throws IOException {
    TailIndex index = new TailIndex();
    for (Document document : block) {
      index.addDocument(document, schema.getIndexAnalyzer());
    }
    SegmentReader reader = new SegmentReader(index.createView(), null, block.size());
    IndexSearcher searcher = new StatisticsSearcher(reader, null, Similarities.DEFAULT);
    Scorer scorer =
        searcher
            .createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1)
            .scorer(reader.getContext());
    // The top-level document is the last of its block.
    return scorer != null
        && scorer.iterator().advance(block.size() - 1) != DocIdSetIterator.NO_MORE_DOCS;
  }
}
