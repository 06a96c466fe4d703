package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.PathValues;
import wulan.engine.document.SourceFieldReader;
import wulan.engine.document.StoredFields;
import wulan.engine.highlight.Highlighter;
import wulan.engine.query.QueryCompiler;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;

/** Reads the content of hits in one index. Not thread-safe. */
public final class HitFetcher {

  private static final Set<String> META_FIELDS =
      Set.of(MetaFields.ID, MetaFields.SEQ_NO, MetaFields.VERSION, "_index");

  /** The bytes that the parser's and the highlighter's copies take for each byte of a source. */
  private static final int PARSING_FACTOR = 12;

  private final String indexName;
  private final Mapping mapping;
  private final boolean listsIgnoredFields;
  private final FetchOptions options;

  /** What the mapping allows a hit to show of its source. Stored fields are exempt. */
  private final SourceFilter mappingFilter;

  private final List<SortColumn> columns;
  private final Map<String, DocValueReader> docValueReaders = new LinkedHashMap<>();
  private final @Nullable Highlighter highlighter;
  private final Map<String, SourceFieldReader> sourceFieldReaders = new LinkedHashMap<>();

  /** The requested metadata fields, which are not in the mapping. */
  private final Set<String> metaFields = new LinkedHashSet<>();

  private final StoredFields storedFields;
  private final List<ScriptFieldFetcher> scriptFields = new ArrayList<>(0);
  private final boolean scriptsReadSource;

  /** The level of the hits; null for top-level documents. */
  private final @Nullable String nestedPath;

  /** The large values that the hits return, highlight or extract. No other one is read. */
  private final ValueSelector requiredValues;

  /** Null if the hits lack their source or their ID. It has no hit with {@code _ignored}. */
  private final @Nullable HitCache cache;

  /** Whether a hit can have more than its source and the metadata of its record. */
  private boolean hasExtras;

  /** {@code query} is the one to highlight. An unusable field or format is a 400. */
  public HitFetcher(
      HitRanker ranker,
      wulan.api.query.Query query,
      QueryCompiler compiler,
      @Nullable String nestedPath) {
    IndexSchema schema = compiler.getSchema();
    this.indexName = compiler.getIndexName();
    this.nestedPath = nestedPath;
    this.mapping = schema.getMapping();
    this.mappingFilter = SourceFilter.parseMappingFilter(mapping.findSourceFilter());
    this.options = ranker.getRequest().fetch();
    this.columns = ranker.getColumns();
    this.listsIgnoredFields = nestedPath == null && options.includeId();
    this.cache =
        listsIgnoredFields && options.source().enabled()
            ? HitCache.getInstance(mappingFilter, options)
            : null;
    this.highlighter =
        options.highlight() == null
            ? null
            : new Highlighter(options.highlight(), query, compiler, nestedPath);
    if (nestedPath != null
        && columns.stream()
            .anyMatch(
                column -> column instanceof NestedSortColumn || column instanceof SortColumn.Id)) {
      throw WulanException.createIllegalArgument(
          "nested documents cannot be sorted by [_id] or with the sort option [nested]");
    }
    for (FetchOptions.FormattedField requested : options.sourceFields()) {
      schema
          .findFieldsByName(requested.pattern())
          .forEach(
              (name, field) ->
                  sourceFieldReaders.put(
                      name, new SourceFieldReader(schema, field, requested.format())));
    }
    for (FetchOptions.FormattedField requested : options.docValueFields()) {
      addDocValueFields(schema, requested);
    }
    if (!docValueReaders.isEmpty()) {
      SearchLimits.checkDocValueFieldCount(schema, docValueReaders.size());
    }
    storedFields = new StoredFields(schema, options.storedFields());
    boolean readsSource = false;
    for (var field : options.scriptFields()) {
      scriptFields.add(new ScriptFieldFetcher(field, compiler));
      readsSource |= scriptFields.getLast().readsSource();
    }
    scriptsReadSource = readsSource;
    hasExtras |= !scriptFields.isEmpty();
    requiredValues = selectRequiredValues();
    hasExtras |= nestedPath != null || parsesSource() || !options.storedFields().isEmpty();
    for (SortColumn column : columns) {
      hasExtras |= column instanceof KeywordSortColumn keyword && keyword.isAddress();
    }
  }

  static LeafReaderContext findLeaf(ShardSnapshot snapshot, int doc) {
    List<LeafReaderContext> leaves = snapshot.getReader().leaves();
    return leaves.get(ReaderUtil.subIndex(doc, leaves));
  }

  /** Returns the top-level document of {@code doc}'s block. Both IDs are leaf-relative. */
  public static int findRootDoc(ShardSnapshot snapshot, LeafReaderContext leaf, int doc)
      throws IOException {
    FixedBitSet roots = snapshot.getRootDocuments(leaf);
    return roots == null ? doc : roots.nextSetBit(doc);
  }

  void addDocValueFields(IndexSchema schema, FetchOptions.FormattedField requested) {
    hasExtras = true;
    if (META_FIELDS.contains(requested.pattern())) {
      metaFields.add(requested.pattern());
    }
    boolean pattern = Wildcards.isPattern(requested.pattern());
    schema
        .findFieldsByName(requested.pattern())
        .forEach(
            (name, field) -> {
              if (!pattern || field.hasDocValues()) {
                docValueReaders.putIfAbsent(name, new DocValueReader(field, requested.format()));
              }
            });
  }

  /** Returns the key under which {@link #findCachedHit} looks for {@code hit}, or 0. */
  long computeCacheKey(ShardSnapshot snapshot, Hit hit) {
    return cache == null || hasExtras
        ? 0
        : cache.computeKey(snapshot.getFeed().getStoreId(), hit.seqNo());
  }

  /** As {@link #fetchHit(ShardSnapshot, Hit)} without reading {@code hit.doc()}, or null. */
  @Nullable Hit findCachedHit(ShardSnapshot snapshot, Hit hit) {
    HitContent content =
        cache == null || hasExtras
            ? null
            : cache.findContent(snapshot.getFeed().getStoreId(), hit.seqNo(), indexName);
    return content == null ? null : hit.withContent(content);
  }

  /** Returns {@code hit}, which was found in {@code snapshot}, with its content. */
  public Hit fetchHit(ShardSnapshot snapshot, Hit hit) throws IOException {
    if (hasExtras
        || (listsIgnoredFields
            && snapshot.mayHaveIgnoredValues(hit.doc())
            && findLeaf(snapshot, hit.doc()).reader().terms(IndexSchema.IGNORED_FIELD) != null)) {
      return fetchHit(snapshot, hit, Json.createObject());
    }
    ShardSnapshot.StoredDocument document =
        snapshot.readDocument(hit.doc(), options.source().enabled() ? requiredValues : null);
    byte[] source = document.source();
    Hit fetchedHit =
        addContent(
            hit,
            document.header(),
            source == null
                ? null
                : options.source().filterSource(mappingFilter.filterSource(source)),
            null);
    if (cache != null) {
      cache.putContent(
          snapshot.getFeed().getStoreId(),
          document.header().seqNo(),
          requireNonNull(fetchedHit.content()));
    }
    return fetchedHit;
  }

  private Hit addContent(
      Hit hit, Operation header, byte @Nullable [] source, @Nullable ObjectNode extras) {
    return hit.withContent(
        new HitContent(
            indexName,
            header.id(),
            nestedPath == null ? header.routing() : null,
            options.includeVersion() ? header.version() : 0,
            options.includeVersion() ? header.externalVersion() : 0,
            options.includeSeqNo() ? header.primaryTerm() : 0,
            source,
            extras));
  }

  /** As {@link #fetchHit(ShardSnapshot, Hit)}, adding to the given further fields of the hit. */
  Hit fetchHit(ShardSnapshot snapshot, Hit hit, ObjectNode extras) throws IOException {
    LeafReaderContext leaf = findLeaf(snapshot, hit.doc());
    int doc = hit.doc() - leaf.docBase;

    int rootDoc = nestedPath == null ? doc : findRootDoc(snapshot, leaf, doc);
    boolean readsSource =
        nestedPath != null
            || options.source().enabled()
            || parsesSource()
            || scriptsReadSource
            || !options.storedFields().isEmpty();
    ShardSnapshot.StoredDocument document =
        snapshot.readDocument(leaf.docBase + rootDoc, readsSource ? requiredValues : null);
    if (!options.storedFields().isEmpty() && nestedPath == null) {
      ObjectNode fields = storedFields.extractFields(requireNonNull(document.source()));
      if (!fields.isEmpty()) {
        extras.withObjectProperty("fields").setAll(fields);
      }
    }
    for (Map.Entry<String, DocValueReader> entry : docValueReaders.entrySet()) {
      List<Object> values = entry.getValue().readValues(leaf.reader(), doc);
      if (!values.isEmpty()) {
        extras.withObjectProperty("fields").set(entry.getKey(), Json.MAPPER.valueToTree(values));
      }
    }
    if (!metaFields.isEmpty()) {
      addMetaFields(
          document.header(), snapshot.getSeqNo(leaf, rootDoc), extras.withObjectProperty("fields"));
    }
    if (listsIgnoredFields) {
      addIgnoredFields(leaf.reader(), doc, extras);
    }
    addFormattedSortValues(hit, extras);
    byte[] source = null;
    byte[] scriptSource = document.source();
    if (nestedPath != null) {
      NestedObject object =
          NestedObject.findObject(
              mapping, nestedPath, leaf, doc, Json.parseJson(requireNonNull(document.source())));
      extras.set("_nested", object.identity());
      byte[] objectSource = Json.toBytes(object.source());
      addSourceExtras(objectSource, extras);
      scriptSource = objectSource;
      if (options.source().enabled()) {
        JsonNode filtered =
            Json.parseJson(options.source().filterSource(mappingFilter.filterSource(objectSource)));
        source = Json.toBytes(filtered.has(nestedPath) ? filtered.get(nestedPath) : filtered);
      }
    } else if (options.source().enabled() || parsesSource()) {
      byte[] storedSource = requireNonNull(document.source());
      source =
          options.source().enabled()
              ? options.source().filterSource(mappingFilter.filterSource(storedSource))
              : null;
      if (parsesSource()) {
        addSourceExtras(storedSource, extras);
      }
    }
    scriptSource =
        scriptsReadSource ? mappingFilter.filterSource(requireNonNull(scriptSource)) : null;
    try (ResponseBudget budget = MemoryBudgets.getCurrent().createResponseBudget()) {
      for (ScriptFieldFetcher field : scriptFields) {
        field.addField(leaf.reader(), doc, scriptSource, budget, extras);
      }
    }
    return addContent(hit, document.header(), source, extras.isEmpty() ? null : extras);
  }

  private static void addIgnoredFields(LeafReader reader, int doc, ObjectNode extras)
      throws IOException {
    TermsEnum paths = Terms.getTerms(reader, IndexSchema.IGNORED_FIELD).iterator();
    for (BytesRef path = paths.next(); path != null; path = paths.next()) {
      if (paths.postings(null, PostingsEnum.NONE).advance(doc) == doc) {
        extras.withArrayProperty(IndexSchema.IGNORED_FIELD).add(path.utf8ToString());
      }
    }
  }

  private ValueSelector selectRequiredValues() {
    if (nestedPath != null) {
      // The position of a nested hit is counted among the objects of its outermost ancestor.
      return new PathValues(List.of(nestedPath.split("\\.", 2)[0]));
    }
    if (options.source().equals(SourceFilter.ALL) || scriptsReadSource) {
      return ValueSelector.ALL;
    }
    List<String> paths =
        new ArrayList<>(highlighter == null ? List.of() : highlighter.getSourcePaths());
    sourceFieldReaders.values().forEach(reader -> paths.addAll(reader.getSourcePaths()));
    paths.addAll(storedFields.listSourcePaths());
    ValueSelector returnedValues = options.source()::maySelectValue;
    return paths.isEmpty() ? returnedValues : returnedValues.addSelector(new PathValues(paths));
  }

  private boolean parsesSource() {
    return highlighter != null || !sourceFieldReaders.isEmpty();
  }

  private void addSourceExtras(byte[] storedSource, ObjectNode extras) {
    if (!parsesSource()) {
      return;
    }
    try (MemoryBudget.Reservation reservation =
        MemoryBudgets.getCurrent().responses.createReservation()) {
      // The maximum admits one such source at a time, and leaves room for its tokens and fragments.
      reservation.reserveBytes(
          Math.min(
              (long) storedSource.length * PARSING_FACTOR,
              Limit.RESPONSE_MEMORY.getValue() / 16 * 9));
      addParsedExtras(storedSource, extras);
    }
  }

  private void addParsedExtras(byte[] storedSource, ObjectNode extras) {
    JsonNode source = Json.parseJson(mappingFilter.filterSource(storedSource));
    sourceFieldReaders.forEach(
        (name, reader) -> {
          ArrayNode values = reader.readValues(source);
          if (!values.isEmpty()) {
            extras.withObjectProperty("fields").set(name, values);
          }
        });
    Map<String, List<String>> fragments =
        highlighter == null ? Map.of() : highlighter.highlightFields(source);
    if (highlighter != null && !mappingFilter.equals(SourceFilter.ALL)) {
      fragments = new LinkedHashMap<>(fragments);
      for (Map.Entry<String, List<String>> entry :
          highlighter.highlightFields(Json.parseJson(storedSource)).entrySet()) {
        FieldMapping field = mapping.getField(entry.getKey());
        if (field != null && field.getBoolean("store", false)) {
          fragments.put(entry.getKey(), entry.getValue());
        }
      }
    }
    if (!fragments.isEmpty()) {
      extras.withObjectProperty("highlight").setAll(Json.MAPPER.<ObjectNode>valueToTree(fragments));
    }
  }

  private void addMetaFields(Operation header, long seqNo, ObjectNode fields) {
    for (String name : metaFields) {
      ArrayNode values = fields.putArray(name);
      switch (name) {
        case MetaFields.ID -> values.add(header.id());
        case MetaFields.SEQ_NO -> values.add(seqNo);
        case MetaFields.VERSION -> values.add(header.version());
        default -> values.add(indexName);
      }
    }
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
