package wulan.replication.testing;

import wulan.api.query.Query;
import wulan.api.write.WriteFilter;
import wulan.engineapi.document.FilterCompiler;
import wulan.runtime.Json;
import wulan.state.index.IndexMetadata;

/** Evaluates filters that are one term query on a top-level field. */
public final class TermFilterCompiler implements FilterCompiler {
  @Override
  public Matcher compileFilter(IndexMetadata index, WriteFilter filter) {
    if (filter.query() instanceof Query.Exists exists) {
      return _ -> index.mapping().getField(exists.field()) != null;
    }
    Query.Term term = (Query.Term) filter.query();
    return document ->
        Json.parseJson(document.source()).path(term.field()).asText().equals(term.value());
  }
}
