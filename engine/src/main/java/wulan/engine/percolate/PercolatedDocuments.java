package wulan.engine.percolate;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.MultiMatch;
import wulan.api.query.Query.QueryString;
import wulan.api.query.Query.SimpleQueryString;
import wulan.api.script.Script;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.Cancellation;
import wulan.engine.query.QueryCompiler;
import wulan.engine.search.HeapDocuments;
import wulan.engine.store.MetaFields;
import wulan.engineapi.store.Operation;
import wulan.runtime.ExactJson;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordTrees;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.StepBudget;
import wulan.state.mapping.FieldType;

/**
 * The documents of one percolation. Each matches as with the schema that its own write would leave,
 * whatever dynamic fields the others have. Thread-safe.
 *
 * <p>A field that a document lacks affects it only through its definition, as when its analyzer
 * keeps a stop word required. So documents with the same set of definitions share one schema.
 */
final class PercolatedDocuments {
  private static final String DOCUMENT_ID = "_id";

  /** An estimate of the heap that a schema retains for each of its fields. */
  private static final int BYTES_PER_SCHEMA_FIELD = 512;

  /** An estimate of the heap of one entry of {@link DynamicFields}. */
  private static final int BYTES_PER_DYNAMIC_FIELD = 192;

  /** Leaves most of the clause limit to the words of a saved search on all fields. */
  private static final int MAX_MERGED_FIELD_COUNT = 256;

  /** What one saved search has matched; {@code slots} are indices of the request's documents. */
  record Matches(List<Integer> slots, float maxScore) {
    static final Matches NONE = new Matches(List.of(), 0);
  }

  /** The documents of one schema, and the slot of each in the request. */
  private record Group(IndexSchema schema, List<Integer> slots, HeapDocuments documents) {}

  /** Documents whose dynamic fields have the same set of definitions, and no conflict. */
  private final class MergedGroup {
    final Set<DynamicFields.Definition> definitions;
    final Map<DynamicFields, List<Integer>> slotsByFields = new LinkedHashMap<>();
    final Map<String, Boolean> uniformityByName = new ConcurrentHashMap<>();
    IndexSchema schema;
    DynamicFields fields;
    @Nullable Group group;
    @Nullable List<Group> exactGroups;

    MergedGroup(IndexSchema schema, DynamicFields fields) {
      this.schema = schema;
      this.fields = fields;
      definitions = fields.findDefinitions("*");
    }

    /** Adds the dynamic fields of {@code json} to the schema, or returns false. */
    boolean tryAddFields(DynamicFields ownFields, byte[] json) {
      DynamicFields merged = fields.mergeFields(ownFields);
      if (merged == null || merged.getCount() > MAX_MERGED_FIELD_COUNT) {
        return false;
      } else if (merged.getCount() == fields.getCount()) {
        return true;
      }
      IndexSchema extended;
      try {
        extended = schema.checkNewSource(DOCUMENT_ID, json);
      } catch (WulanException failure) {
        rethrowUnlessRequestError(failure);
        return false;
      }
      if (!DynamicFields.collectFields(indexSchema, extended).equals(merged)) {
        return false;
      }
      schema = extended;
      fields = merged;
      return true;
    }

    /** Returns whether {@code name} finds the same definitions for each of the documents. */
    boolean isUniform(String name) {
      Set<DynamicFields.Definition> found = fields.findDefinitions(name);
      return found.isEmpty()
          || uniformityByName.computeIfAbsent(
              name,
              _ ->
                  // The names inside a nested query on an unmapped path are unknown.
                  found.stream().noneMatch(definition -> definition.type() == FieldType.NESTED)
                      && slotsByFields.keySet().stream()
                          .allMatch(own -> own.findDefinitions(name).equals(found)));
    }

    Group getGroup() {
      return requireNonNull(group);
    }

    /** Returns one group for each set of fields, which the first call builds. */
    synchronized List<Group> getExactGroups() throws IOException {
      if (slotsByFields.size() == 1) {
        return List.of(getGroup());
      } else if (exactGroups == null) {
        List<Group> created = new ArrayList<>();
        for (List<Integer> slots : slotsByFields.values()) {
          Cancellation.getCurrent().checkNow();
          IndexSchema ownSchema = getSchema(slots.getFirst());
          reserveSchema(ownSchema);
          created.add(createGroup(ownSchema, slots, blocks::get));
        }
        exactGroups = created;
      }
      return exactGroups;
    }
  }

  private final List<JsonNode> sources;
  private final IndexSchema indexSchema;
  private final long nowMillis;
  private final List<List<Document>> blocks = new ArrayList<>();
  private final List<MergedGroup> groupsBySlot = new ArrayList<>();
  private final List<MergedGroup> groups = new ArrayList<>();

  /** All documents, with at least their mapped fields. */
  private final Group mappedGroup;

  /** Throws a 400 if one of {@code sources} could not be indexed. */
  PercolatedDocuments(List<JsonNode> sources, IndexSchema indexSchema, long nowMillis)
      throws IOException {
    this.sources = sources;
    this.indexSchema = indexSchema;
    this.nowMillis = nowMillis;
    for (JsonNode source : sources) {
      Cancellation.getCurrent().checkNow();
      byte[] json = ExactJson.encodeTree(source);
      IndexSchema schema = indexSchema.checkNewSource(DOCUMENT_ID, json);
      DynamicFields fields = DynamicFields.collectFields(indexSchema, schema);
      TaskMemory.reserveBytes((long) BYTES_PER_DYNAMIC_FIELD * fields.getCount());
      MergedGroup merged = selectGroup(schema, fields, json);
      merged.slotsByFields.computeIfAbsent(fields, _ -> new ArrayList<>()).add(blocks.size());
      groupsBySlot.add(merged);
      blocks.add(parseDocument(json, schema));
    }
    for (MergedGroup merged : groups) {
      List<Integer> slots = merged.slotsByFields.values().stream().flatMap(List::stream).toList();
      merged.group = createGroup(merged.schema, slots, blocks::get);
    }
    mappedGroup =
        groups.size() == 1
            ? groups.getFirst().getGroup()
            : createGroup(
                indexSchema,
                IntStream.range(0, blocks.size()).boxed().toList(),
                slot -> removeDynamicFields(blocks.get(slot), groupsBySlot.get(slot).schema));
  }

  /** Returns the first group that accepts {@code fields}, or a new one with {@code schema}. */
  private MergedGroup selectGroup(IndexSchema schema, DynamicFields fields, byte[] json) {
    Set<DynamicFields.Definition> definitions = fields.findDefinitions("*");
    for (MergedGroup merged : groups) {
      if (merged.slotsByFields.containsKey(fields)
          || (merged.definitions.equals(definitions) && merged.tryAddFields(fields, json))) {
        return merged;
      }
    }
    reserveSchema(schema);
    groups.add(new MergedGroup(schema, fields));
    return groups.getLast();
  }

  private void reserveSchema(IndexSchema schema) {
    if (schema != indexSchema) {
      TaskMemory.reserveBytes((long) BYTES_PER_SCHEMA_FIELD * schema.getMapping().fields().size());
    }
  }

  private static Group createGroup(
      IndexSchema schema, List<Integer> slots, Function<Integer, List<Document>> getBlock)
      throws IOException {
    List<List<Document>> blocks = slots.stream().map(getBlock).toList();
    // Each source has passed the limit of steps of one write, so they do not share the query's.
    return new Group(
        schema,
        slots,
        StepBudget.createShared(schema.getAnalyzers().getStoredTextOrigin())
            .runInSharedScope(() -> new HeapDocuments(schema, blocks)));
  }

  private static List<Document> parseDocument(byte[] json, IndexSchema schema) {
    Operation operation =
        new Operation(
            1,
            0,
            DOCUMENT_ID,
            null,
            1,
            json,
            schema.getMapping().version(),
            Operation.NO_EXTERNAL_VERSION,
            0);
    TaskMemory.reserveBytes(schema.estimateIndexingBytes(operation));
    List<Document> block = schema.parseDocument(operation);
    MetaFields.addFields(block, operation);
    return block;
  }

  /** Returns {@code block} without the fields that {@code schema} adds to the index's. */
  private List<Document> removeDynamicFields(List<Document> block, IndexSchema schema) {
    List<Document> mappedBlock = new ArrayList<>();
    for (Document document : block) {
      mappedBlock.add(new Document());
      for (IndexableField field : document) {
        if (indexSchema.findField(field.name()) != null || schema.findField(field.name()) == null) {
          mappedBlock.getLast().add(field);
        }
      }
    }
    return mappedBlock;
  }

  /** Returns the features of each document, in any order. */
  List<DocumentFeatures> readFeatures() throws IOException {
    List<DocumentFeatures> features = new ArrayList<>();
    for (MergedGroup merged : groups) {
      features.addAll(DocumentFeatures.readFeatures(merged.getGroup().documents, merged.schema));
    }
    return features;
  }

  /** Returns signatures that outdate each saved search which any dynamic field can affect. */
  MappingSignatures getSignatures() {
    return MappingSignatures.getSignatures(
        groups.stream()
            .map(merged -> merged.schema)
            .filter(schema -> schema != indexSchema)
            .findFirst()
            .orElse(indexSchema));
  }

  /** Returns the schema that the write of one document would leave. It can be built anew. */
  IndexSchema getSchema(int slot) {
    MergedGroup merged = groupsBySlot.get(slot);
    return merged.slotsByFields.size() == 1
        ? merged.schema
        : indexSchema.checkNewSource(DOCUMENT_ID, ExactJson.encodeTree(sources.get(slot)));
  }

  /** Returns a compiler of one saved search for {@code schema}, which is that of a slot. */
  QueryCompiler createCompiler(IndexSchema schema) {
    return QueryCompiler.createForSavedQuery(schema, nowMillis).setValidatedSchema(indexSchema);
  }

  Matches findMatches(SavedQuery saved, boolean scored) throws IOException {
    boolean hasOneSchema = groups.size() == 1 && groups.getFirst().slotsByFields.size() == 1;
    List<String> names = hasOneSchema ? List.of() : findDynamicNames(saved);
    if (names != null && names.isEmpty()) {
      return combineMatches(List.of(searchGroup(mappedGroup, saved, scored)));
    }
    Matches mappedMatches = names == null ? tryMappedFields(saved, scored) : null;
    if (mappedMatches != null) {
      return mappedMatches;
    }
    boolean countsFields =
        RecordTrees.containsRecord(saved.getQuery(), PercolatedDocuments::canCountFields);
    List<Matches> matches = new ArrayList<>();
    for (MergedGroup merged : groups) {
      if (names != null
          && !countsFields
          && merged.slotsByFields.size() > 1
          && names.stream().allMatch(merged::isUniform)) {
        try {
          matches.add(searchGroup(merged.getGroup(), saved, scored));
          continue;
        } catch (WulanException failure) {
          // The fields of all documents together can exceed a limit that those of each do not.
          rethrowUnlessRequestError(failure);
        }
      }
      for (Group group : merged.getExactGroups()) {
        matches.add(searchGroup(group, saved, scored));
      }
    }
    return combineMatches(matches);
  }

  /** The minimum of a query string can count the fields of a pattern. */
  private static boolean canCountFields(Object part) {
    MultiMatch match =
        switch (part) {
          case QueryString query -> query.match();
          case SimpleQueryString query -> query.match();
          default -> null;
        };
    return match != null && match.options().minimumShouldMatch() != null;
  }

  /**
   * Runs {@code saved} once on all documents. Returns null if it fails, or if it looks up a name
   * that finds a dynamic field of any document.
   */
  private @Nullable Matches tryMappedFields(SavedQuery saved, boolean scored) throws IOException {
    Set<String> names = new HashSet<>();
    Matches matches;
    try {
      matches =
          MappingSignatures.getSignatures(indexSchema)
              .recordLookups(
                  names,
                  schema ->
                      searchGroup(
                          new Group(schema, mappedGroup.slots, mappedGroup.documents),
                          saved,
                          scored));
    } catch (WulanException failure) {
      rethrowUnlessRequestError(failure);
      return null;
    }
    return names.stream()
            .allMatch(
                name ->
                    groups.stream()
                        .allMatch(merged -> merged.fields.findDefinitions(name).isEmpty()))
        ? combineMatches(List.of(matches))
        : null;
  }

  private Matches searchGroup(Group group, SavedQuery saved, boolean scored) throws IOException {
    Cancellation.getCurrent().checkNow();
    List<Integer> slots = new ArrayList<>(1);
    float maxScore =
        group.documents.findMatches(
            createCompiler(group.schema).compileQuery(saved.getQuery()),
            scored,
            index -> slots.add(group.slots.get(index)));
    return new Matches(slots, maxScore);
  }

  private static Matches combineMatches(List<Matches> parts) {
    List<Integer> slots = new ArrayList<>(1);
    float maxScore = 0;
    for (Matches part : parts) {
      slots.addAll(part.slots);
      maxScore = Math.max(maxScore, part.maxScore);
    }
    slots.sort(null);
    return new Matches(slots, maxScore);
  }

  /**
   * Returns the patterns and unmapped names that {@code saved} looks up, or null if they are
   * unknown. A script can compute the name of a field while it runs.
   */
  private @Nullable List<String> findDynamicNames(SavedQuery saved) {
    if (RecordTrees.containsRecord(saved.getQuery(), part -> part instanceof Script)) {
      return null;
    }
    Set<String> names = new HashSet<>();
    try {
      MappingSignatures.getSignatures(indexSchema)
          .recordLookups(
              names,
              schema ->
                  QueryCompiler.createForSavedQuery(schema, nowMillis)
                      .compileQuery(saved.getQuery()));
    } catch (WulanException failure) {
      rethrowUnlessRequestError(failure);
      return null;
    }
    return names.stream()
        .filter(name -> Wildcards.isPattern(name) || indexSchema.findField(name) == null)
        .toList();
  }

  private static void rethrowUnlessRequestError(WulanException failure) {
    if (!failure.getKind().isRequestError()) {
      throw failure;
    }
  }
}
