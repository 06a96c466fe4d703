package wulan.engineapi.document;

import wulan.api.write.WriteFilter;
import wulan.engineapi.store.Operation;
import wulan.state.index.IndexMetadata;

/** Evaluates the queries of writes by query for the primary. CPU-bound and thread-safe. */
@FunctionalInterface
public interface FilterCompiler {
  /** A compiled filter, for one thread at a time. */
  @FunctionalInterface
  interface Matcher {
    /**
     * Returns whether a search would find the document that {@code operation} wrote. Uses nothing
     * of the shard's index. Throws a 400 if the query exceeds a limit.
     */
    boolean matchesDocument(Operation operation);
  }

  /** Throws a 400 if the query does not fit the mapping of {@code index}. */
  Matcher compileFilter(IndexMetadata index, WriteFilter filter);
}
