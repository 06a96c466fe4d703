package wulan.engine.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.jspecify.annotations.Nullable;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.highlight.Highlighter;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.mapping.Mapping;
import wulan.state.mapping.StoredFields;

/** Reads the content of hits in one index. Not thread-safe. */
public final class HitFetcher {
  private static final int MAX_DOC_VALUE_FIELD_COUNT = 100;

  private final String indexName;
  private final Mapping mapping;
  private final FetchOptions options;
  private final List<SortColumn> columns;
  private final Map<String, DocValueReader> docValueReaders = new LinkedHashMap<>();
  private final @Nullable Highlighter highlighter;

  /** {@code query} is the one to highlight. An unusable field or format is a 400. */
  public HitFetcher(
      String indexName,
      IndexSchema schema,
      HitRanker ranker,
      wulan.api.query.Query query,
      QueryCompiler compiler) {
    this.indexName = indexName;
    this.mapping = schema.getMapping();
    this.options = ranker.getRequest().fetch();
    this.columns = ranker.getColumns();
    this.highlighter =
        options.highlight() == null ? null : new Highlighter(options.highlight(), query, compiler);
    for (FetchOptions.FormattedField requested : options.docValueFields()) {
      addDocValueFields(schema, requested);
    }
    if (docValueReaders.size() > MAX_DOC_VALUE_FIELD_COUNT) {
      throw WulanException.illegalArgument(
          "Trying to retrieve too many docvalue_fields. Must be less than or equal to: ["
              + MAX_DOC_VALUE_FIELD_COUNT
              + "] but was ["
              + docValueReaders.size()
              + "].");
    }
  }

  static LeafReaderContext findLeaf(ShardSnapshot snapshot, int doc) {
    List<LeafReaderContext> leaves = snapshot.getReader().leaves();
    return leaves.get(ReaderUtil.subIndex(doc, leaves));
  }

  void addDocValueFields(IndexSchema schema, FetchOptions.FormattedField requested) {
    boolean pattern = Wildcards.isPattern(requested.pattern());
    for (SchemaField field : schema.findFields(requested.pattern())) {
      if (!pattern || field.hasDocValues()) {
        docValueReaders.putIfAbsent(
            pattern ? field.getPath() : requested.pattern(),
            new DocValueReader(field, requested.format()));
      }
    }
  }

  /** Returns {@code hit}, which was found in {@code snapshot}, with its content. */
  public Hit fetchHit(ShardSnapshot snapshot, Hit hit) throws IOException {
    return fetchHit(snapshot, hit, Json.createObject());
  }

  /** As {@link #fetchHit(ShardSnapshot, Hit)}, adding to the given further fields of the hit. */
  Hit fetchHit(ShardSnapshot snapshot, Hit hit, ObjectNode extras) throws IOException {
    LeafReaderContext leaf = findLeaf(snapshot, hit.doc());
    int doc = hit.doc() - leaf.docBase;

    if (!options.storedFields().isEmpty()) {
      ObjectNode storedFields =
          StoredFields.extractFields(
              mapping, options.storedFields(), snapshot.getSource(leaf, doc));
      if (!storedFields.isEmpty()) {
        extras.set("fields", storedFields);
      }
    }
    for (Map.Entry<String, DocValueReader> entry : docValueReaders.entrySet()) {
      List<Object> values = entry.getValue().readValues(leaf.reader(), doc);
      if (!values.isEmpty()) {
        extras.withObjectProperty("fields").set(entry.getKey(), Json.MAPPER.valueToTree(values));
      }
    }
    addFormattedSortValues(hit, extras);
    byte[] source = null;
    if (options.source().enabled() || highlighter != null) {
      byte[] storedSource = snapshot.getSource(leaf, doc);
      source = options.source().enabled() ? options.source().filterSource(storedSource) : null;
      Map<String, List<String>> fragments =
          highlighter == null ? Map.of() : highlighter.highlight(Json.parse(storedSource));
      if (!fragments.isEmpty()) {
        extras.set("highlight", Json.MAPPER.valueToTree(fragments));
      }
    }
    return hit.withContent(
        new HitContent(
            indexName,
            snapshot.getId(leaf, doc),
            snapshot.getRouting(leaf, doc),
            options.includeVersion() ? snapshot.getVersion(leaf, doc) : 0,
            options.includeSeqNo() ? snapshot.getPrimaryTerm(leaf, doc) : 0,
            source,
            extras.isEmpty() ? null : extras));
  }

  private void addFormattedSortValues(Hit hit, ObjectNode extras) {
    List<@Nullable Object> values = null;
    for (int i = 0; i < hit.sortValues().size(); i++) {
      if (columns.get(i) instanceof KeywordSortColumn column && column.isAddress()) {
        values = values != null ? values : new ArrayList<>(hit.sortValues());
        values.set(i, column.formatValue(values.get(i)));
      }
    }
    if (values != null) {
      extras.set("sort", Json.MAPPER.valueToTree(values));
    }
  }
}
