package wulan.engine.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import wulan.api.write.WriteFilter;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.IndexSchemas;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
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
        BitSet slots = new BitSet();
        new HeapDocuments(schema, List.of(createBlock(schema, operation)))
            .findMatches(query, false, slots::set);
        return !slots.isEmpty();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      } catch (StackOverflowError _) {
        throw QueryCompiler.createNestingFailure();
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
}
