package wulan.engine.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.document.DocumentProcessor.StoredSource;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.MappingErrors;

/**
 * Decides on the primary whether a source is written. An ordinary source takes one walk. The limits
 * and the refusals of values apply to what a write changes: whatever the stored version of the
 * document already has is accepted again. Single use.
 */
final class SourceValidator {
  /** How much an edit can add to a document that is at or above the limit. */
  private static final long MAX_GROWTH_BYTES = 2 << 20;

  /** A field with at most this many values and tokens can grow in such a document. */
  private static final long SMALL_FIELD_ENTRY_COUNT = 256;

  /** How much longer a source can become whose stored version is too costly to measure. */
  private static final int MAX_GROWTH_SOURCE_BYTES = 16 << 10;

  /** The outcome of a complete walk. */
  private record Walk(IndexingCost cost, ValueParser values, DynamicFields dynamicFields) {}

  private final IndexSchema schema;
  private final String id;
  private final byte[] source;
  private final Supplier<@Nullable StoredSource> storedSourceSupplier;
  private final long maxBytes = Limit.INDEXING_MEMORY.getValue();
  private final NumberKinds numberKinds = new NumberKinds();

  /** Creates the policy of one walk. */
  private Supplier<RefusalPolicy> policyFactory = () -> RefusalPolicy.SKIP_NONE;

  /** The cost of the last walk that passed its maximum. */
  private @Nullable IndexingCost exceededCost;

  SourceValidator(
      IndexSchema schema,
      String id,
      byte[] source,
      Supplier<@Nullable StoredSource> storedSourceSupplier) {
    this.schema = schema;
    this.id = id;
    this.source = source;
    this.storedSourceSupplier = storedSourceSupplier;
  }

  /** Returns a mapping patch with the new fields, or null if there are none. Throws a 400. */
  @Nullable JsonNode validateSource() {
    WulanException failure;
    try {
      return validateOnce();
    } catch (WulanException refusal) {
      failure = refusal;
    }
    StoredSource storedSource = storedSourceSupplier.get();
    if (storedSource == null) {
      throw failure;
    }
    StoredValueSet storedValues = new StoredValueSet(schema, storedSource.json());
    // The last attempt maps no field for a stored value, since that can exceed a limit.
    for (boolean mapsStoredValues : new boolean[] {true, false}) {
      policyFactory =
          () ->
              new StoredValuePolicy(storedValues, storedSource.mappingVersion(), mapsStoredValues);
      try {
        return validateOnce();
      } catch (WulanException refusal) {
        failure = refusal;
      }
    }
    throw failure;
  }

  /** Exempts the values that the stored version of the document has. */
  private final class StoredValuePolicy implements RefusalPolicy {
    private final StoredValueSet storedValues;
    private final long storedMappingVersion;
    private final boolean mapsStoredValues;
    private final StepBudget storedTextBudget;

    /**
     * For the stored texts that a later mapping adds to a field, if copies analyze without a limit.
     * Their analysis must complete here, so an excess is a refusal.
     */
    private final StepBudget remappedTextBudget =
        StepBudget.createShared(schema.getAnalyzers().getStoredTextOrigin());

    private final Map<String, List<String>> validatedPathsByField = new HashMap<>();

    StoredValuePolicy(
        StoredValueSet storedValues, long storedMappingVersion, boolean mapsStoredValues) {
      this.storedValues = storedValues;
      this.storedMappingVersion = storedMappingVersion;
      this.mapsStoredValues = mapsStoredValues;
      storedTextBudget = StepBudget.createShared(StepBudget.Origin.REQUEST);
    }

    @Override
    public boolean skipsValue(Reason reason, JsonParser parser, long containerOffset)
        throws IOException {
      return switch (reason) {
            case REFUSED -> true;
            case UNMAPPED -> !mapsStoredValues;
          }
          && !remappedTextBudget.isExceeded()
          && storedValues.containsValue(parser, source, containerOffset);
    }

    @Override
    public @Nullable StepBudget findSeparateBudget(JsonParser parser, SchemaField field)
        throws IOException {
      if (!storedValues.containsValue(parser, source, -1)) {
        return null;
      }
      return !schema.getAnalyzers().mayPredateLimits() || isValidatedText(parser, field)
          ? storedTextBudget
          : remappedTextBudget;
    }

    /** Returns whether the stored version has had the current scalar analyzed for {@code field}. */
    private boolean isValidatedText(JsonParser parser, SchemaField field) throws IOException {
      return storedValues.containsExactValue(parser, source, -1)
          && validatedPathsByField
              .computeIfAbsent(
                  field.getPath(), _ -> schema.listValidatedPaths(field, storedMappingVersion))
              .contains(StoredValueSet.getDottedPath(parser).substring(1));
    }
  }

  private @Nullable JsonNode validateOnce() {
    Walk walk = walkWithinLimit();
    if (walk.cost().getNestedObjectCount() > schema.getMaxNestedObjectCount()
        || !walk.values().getMisreadableValues().isEmpty()) {
      checkAgainstStoredSource(walk);
    }
    return walk.dynamicFields().createPatch();
  }

  /**
   * Returns whether the source is valid without a new field, and can replace its members in any
   * valid document, if the result has {@code wholeLength} bytes.
   */
  boolean isValidPart(int wholeLength) {
    if (schema.getCostTable().estimateBytes(wholeLength) > maxBytes
        || (schema.hasNestedFields()
            && wholeLength / "{}".length() > schema.getMaxNestedObjectCount())) {
      return false;
    }
    try {
      Walk walk = tryWalk(() -> IndexingCost.createUpperBound(maxBytes, schema.getMaxFieldCount()));
      // The members of a point are merged, so only the result shows whether it is valid.
      return walk != null
          && !walk.values().hasStructuredValue()
          && walk.values().getMisreadableValues().isEmpty()
          && walk.dynamicFields().createPatch() == null;
    } catch (WulanException _) {
      return false;
    }
  }

  private Walk walkWithinLimit() {
    Walk walk = tryWalk(() -> IndexingCost.createUpperBound(maxBytes, schema.getMaxFieldCount()));
    if (walk == null) {
      walk = tryWalk(() -> IndexingCost.createMeasurement(maxBytes));
    }
    if (walk != null) {
      return walk;
    }
    WulanException refusal = createCostFailure(requireNonNull(exceededCost));
    StoredSource storedSource = storedSourceSupplier.get();
    walk = storedSource == null ? null : tryWalkEdit(storedSource.json());
    if (walk == null) {
      throw refusal;
    }
    return walk;
  }

  /**
   * Walks a source that is above the limit. Returns null unless only small fields have grown since
   * {@code storedSource}, so that a series of edits cannot extend a large field without bound.
   */
  private @Nullable Walk tryWalkEdit(byte[] storedSource) {
    IndexingCost storedCost = IndexingCost.createMeasurement(SourceIndexer.MAX_DOCUMENT_BYTES);
    try {
      SourceIndexer.walkStoredSource(schema, storedSource, storedCost);
    } catch (IndexingCost.ExceededException _) {
      // Copies index such a document without its oversized values.
      return source.length > storedSource.length + MAX_GROWTH_SOURCE_BYTES
          ? null
          : tryWalk(() -> IndexingCost.createUpperBound(Long.MAX_VALUE, 0));
    }
    Walk walk =
        tryWalk(() -> IndexingCost.createMeasurement(storedCost.getBytes() + MAX_GROWTH_BYTES));
    if (walk == null) {
      return null;
    }
    Map<String, Long> storedCounts = storedCost.getEntryCountsByPath();
    for (Map.Entry<String, Long> field : walk.cost().getEntryCountsByPath().entrySet()) {
      if (field.getValue()
          > Math.max(SMALL_FIELD_ENTRY_COUNT, storedCounts.getOrDefault(field.getKey(), 0L))) {
        return null;
      }
    }
    return walk;
  }

  /** Returns null if the cost passes its maximum. Repeats the walk if a new field changes type. */
  private @Nullable Walk tryWalk(Supplier<IndexingCost> costFactory) {
    while (true) {
      IndexingCost cost = costFactory.get();
      ValueParser values = new ValueParser(cost, false);
      DynamicFields dynamicFields = new DynamicFields(schema, numberKinds);
      try {
        Walk walk =
            StepBudget.runInRequestScope(
                () -> {
                  SourceParser.checkSource(
                      schema, id, source, values, policyFactory.get(), dynamicFields);
                  return new Walk(cost, values, dynamicFields);
                });
        if (!dynamicFields.isOutdated()) {
          return walk;
        }
      } catch (IndexingCost.ExceededException _) {
        exceededCost = cost;
        return null;
      } catch (WulanException failure) {
        if (!dynamicFields.isOutdated()) {
          throw failure;
        }
      }
    }
  }

  /** Refuses the nested objects and the misreadable values that the stored version lacks. */
  private void checkAgainstStoredSource(Walk walk) {
    StoredSource storedSource = storedSourceSupplier.get();
    IndexingCost storedCost = IndexingCost.createUpperBound(Long.MAX_VALUE, 0);
    Set<ValueParser.FieldValue> storedValues =
        storedSource == null
            ? Set.of()
            : SourceIndexer.walkStoredSource(schema, storedSource.json(), storedCost);
    if (walk.cost().getNestedObjectCount()
        > Math.max(schema.getMaxNestedObjectCount(), storedCost.getNestedObjectCount())) {
      throw MappingErrors.createParsingError(
          "The number of nested documents has exceeded the allowed limit of ["
              + schema.getMaxNestedObjectCount()
              + "]. This limit can be set by changing the ["
              + IndexSettings.MAX_NESTED_OBJECT_COUNT.key()
              + "] index level setting.");
    }
    walk.values()
        .getMisreadableValues()
        .forEach(
            (value, reason) -> {
              if (!storedValues.contains(value)) {
                throw SourceParser.createValueFailure(
                    value.field(), id, value.text(), WulanException.createIllegalArgument(reason));
              }
            });
  }

  private WulanException createCostFailure(IndexingCost cost) {
    Map.Entry<String, Long> largest =
        Collections.max(cost.getEntryCountsByPath().entrySet(), Map.Entry.comparingByValue());
    return WulanException.createIllegalArgument(
        "indexing the document with id '%s' would take more than the %d bytes of %s; its largest field is [%s], with at least %d tokens, values or nested objects"
            .formatted(id, maxBytes, Limit.INDEXING_MEMORY, largest.getKey(), largest.getValue()));
  }
}
