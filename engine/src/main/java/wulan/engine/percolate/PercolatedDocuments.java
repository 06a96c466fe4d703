package wulan.engine.percolate;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;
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
import wulan.state.mapping.Mapping;

/**
 * The documents of one percolation. Each has the schema that its own write would leave, so its
 * matches do not depend on the dynamic fields of the others. Thread-safe.
 */
final class PercolatedDocuments {
  private static final String DOCUMENT_ID = "_id";

  /** An estimate of the heap that a schema retains for each of its fields. */
  private static final int BYTES_PER_SCHEMA_FIELD = 512;

  /** What one saved search has matched; {@code slots} are indices of the request's documents. */
  record Matches(List<Integer> slots, float maxScore) {
    static final Matches NONE = new Matches(List.of(), 0);
  }

  /** The documents of one schema, and the slot of each in the request. */
  private record Group(IndexSchema schema, List<Integer> slots, HeapDocuments documents) {}

  private final IndexSchema indexSchema;
  private final long nowMillis;
  private final List<IndexSchema> schemasBySlot = new ArrayList<>();
  private final List<Group> groups = new ArrayList<>();

  /** All documents without their dynamic fields. Null if they have one schema. */
  private final @Nullable Group mappedGroup;

  /** Throws a 400 if one of {@code sources} could not be indexed. */
  PercolatedDocuments(List<JsonNode> sources, IndexSchema indexSchema, long nowMillis)
      throws IOException {
    this.indexSchema = indexSchema;
    this.nowMillis = nowMillis;
    List<List<Document>> blocks = new ArrayList<>();
    Map<Mapping, IndexSchema> schemasByMapping = new LinkedHashMap<>();
    Map<IndexSchema, List<Integer>> slotsBySchema = new LinkedHashMap<>();
    for (JsonNode source : sources) {
      Cancellation.getCurrent().checkNow();
      byte[] json = ExactJson.encodeTree(source);
      IndexSchema extended = indexSchema.checkNewSource(DOCUMENT_ID, json);
      IndexSchema schema =
          extended == indexSchema
              ? indexSchema
              : schemasByMapping.computeIfAbsent(
                  extended.getMapping(),
                  mapping -> {
                    TaskMemory.reserveBytes(
                        (long) BYTES_PER_SCHEMA_FIELD * mapping.fields().size());
                    return extended;
                  });
      slotsBySchema.computeIfAbsent(schema, _ -> new ArrayList<>()).add(blocks.size());
      schemasBySlot.add(schema);
      blocks.add(parseDocument(json, schema));
    }
    for (Map.Entry<IndexSchema, List<Integer>> entry : slotsBySchema.entrySet()) {
      List<Integer> slots = entry.getValue();
      groups.add(createGroup(entry.getKey(), slots, slots.stream().map(blocks::get).toList()));
    }
    if (groups.size() > 1) {
      List<Integer> slots = IntStream.range(0, blocks.size()).boxed().toList();
      mappedGroup =
          createGroup(
              indexSchema,
              slots,
              slots.stream()
                  .map(slot -> removeDynamicFields(blocks.get(slot), schemasBySlot.get(slot)))
                  .toList());
    } else {
      mappedGroup = null;
    }
  }

  private static Group createGroup(
      IndexSchema schema, List<Integer> slots, List<List<Document>> blocks) throws IOException {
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
    for (Group group : groups) {
      features.addAll(DocumentFeatures.readFeatures(group.documents, group.schema));
    }
    return features;
  }

  /** Returns signatures that outdate each saved search which any dynamic field can affect. */
  MappingSignatures getSignatures() {
    return MappingSignatures.getSignatures(
        schemasBySlot.stream()
            .filter(schema -> schema != indexSchema)
            .findFirst()
            .orElse(indexSchema));
  }

  IndexSchema getSchema(int slot) {
    return schemasBySlot.get(slot);
  }

  /** Returns a compiler of one saved search for {@code schema}, which is that of a slot. */
  QueryCompiler createCompiler(IndexSchema schema) {
    return QueryCompiler.createForSavedQuery(schema, nowMillis).setValidatedSchema(indexSchema);
  }

  Matches findMatches(SavedQuery saved, boolean scored) throws IOException {
    List<Integer> slots = new ArrayList<>(1);
    float maxScore = 0;
    for (Group group :
        mappedGroup == null || canReadDynamicFields(saved) ? groups : List.of(mappedGroup)) {
      Cancellation.getCurrent().checkNow();
      float score =
          group.documents.findMatches(
              createCompiler(group.schema).compileQuery(saved.getQuery()),
              scored,
              index -> slots.add(group.slots.get(index)));
      maxScore = Math.max(maxScore, score);
    }
    slots.sort(null);
    return new Matches(slots, maxScore);
  }

  /** A script can compute the name of a field while it runs. */
  private boolean canReadDynamicFields(SavedQuery saved) {
    if (RecordTrees.containsRecord(saved.getQuery(), part -> part instanceof Script)) {
      return true;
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
      if (!failure.getKind().isRequestError()) {
        throw failure;
      }
      return true;
    }
    return names.stream()
        .anyMatch(name -> Wildcards.isPattern(name) || indexSchema.findField(name) == null);
  }
}
