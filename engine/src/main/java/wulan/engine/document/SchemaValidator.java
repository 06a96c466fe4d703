package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.engine.analysis.AnalysisSettings;
import wulan.engine.analysis.DefinitionLimits;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engine.query.QueryCompiler;
import wulan.runtime.Json;
import wulan.runtime.OptionLimits;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordTrees;
import wulan.runtime.regex.StepBudget;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexValidator;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;
import wulan.state.mapping.MappingErrors;

/** Refuses index metadata whose mapping, analysis or index sort cannot be compiled. Thread-safe. */
public final class SchemaValidator implements IndexValidator {
  private static final List<String> VERSION_4_PARAMETERS =
      List.of("type", "_source", "index_prefixes", "include_in_parent", "include_in_root");

  private final IndexSchemas schemas;
  private final Function<JsonNode, Query> filterParser;

  /** The latest analysis that has passed the limits. One request can give it to many indices. */
  private volatile @Nullable AnalysisSettings checkedSettings;

  /** Keeps the latest analyzers in their weak cache, also on a master that holds no shard. */
  @SuppressWarnings("UnusedVariable")
  private volatile @Nullable IndexAnalyzers latestAnalyzers;

  public SchemaValidator(IndexSchemas schemas, Function<JsonNode, Query> filterParser) {
    this.schemas = schemas;
    this.filterParser = filterParser;
  }

  @Override
  public void validateIndex(IndexMetadata index) {
    int routingShardCount = DocumentRouting.getRoutingShardCount(index);
    if (routingShardCount % index.shardCount() != 0) {
      throw WulanException.createIllegalArgument(
          "[index.number_of_routing_shards] must be a multiple of the "
              + index.shardCount()
              + " shards, but was ["
              + routingShardCount
              + "]");
    }
    MappingLimits.checkLimits(index.mapping(), index.settings());
    // Cached schemas of all indices of a request would be reachable at once.
    IndexSchema schema = schemas.createSchema(index);
    latestAnalyzers = schema.getAnalyzers();
    if (index.analysisVersion() < 4 && !schema.getSimilarities().areDefault()) {
      throw WulanException.createIllegalArgument(
          "a similarity other than the default BM25 needs analysis version 4, but the index has version "
              + index.analysisVersion()
              + "; finalize any upgrade, and then create a new index");
    }
    if (index.analysisVersion() < 4) {
      checkVersion3Mapping(index);
    }
    schema.findFields("*").forEach(SchemaValidator::checkField);
    if (index.analysisVersion() >= 5) {
      listPositionalAnalyzers(index.mapping()).forEach(schema.getAnalyzers()::checkPhraseSupport);
    }
  }

  /** Returns the names of the analyzers that index positions, also for later dynamic fields. */
  private static Set<String> listPositionalAnalyzers(Mapping mapping) {
    Set<String> names = new TreeSet<>(List.of("default"));
    mapping.fields().values().stream()
        .filter(FieldMapping::hasPositions)
        .flatMap(field -> Stream.ofNullable(field.findString("analyzer")))
        .forEach(names::add);
    Stream.ofNullable(mapping.root().findParameter("dynamic_templates"))
        .forEach(templates -> addTemplateAnalyzers(templates, names));
    return names;
  }

  private static void addTemplateAnalyzers(JsonNode node, Set<String> names) {
    if (node.path("analyzer").isTextual()
        && node.path("index").asBoolean(true)
        && !node.path("index_options").asText().matches("docs|freqs")) {
      names.add(node.path("analyzer").asText());
    }
    node.forEach(child -> addTemplateAnalyzers(child, names));
  }

  @Override
  public @Nullable String findFilterProblem(IndexMetadata index, JsonNode filter) {
    try {
      Query query = filterParser.apply(filter);
      // A node of format version 3 could not parse the filter.
      if (index.analysisVersion() < 4
          && RecordTrees.containsRecord(query, Query.RankFeature.class::isInstance)) {
        return "[rank_feature] needs an index of analysis version 4";
      }
      new QueryCompiler(index, schemas.getSchema(index), 0).compileQuery(query);
      return null;
    } catch (WulanException refusal) {
      if (!refusal.getKind().isRequestError()) {
        throw refusal; // A full heap says nothing about the filter.
      }
      return refusal.getFailure().reason();
    }
  }

  @Override
  public @Nullable String findFilterChange(
      IndexMetadata source, IndexMetadata destination, JsonNode filter, boolean isRestore) {
    var query = filterParser.apply(filter);
    String difference = new FieldComparison(source, destination, isRestore).findDifference(query);
    return difference != null || source.analysisVersion() >= 3
        ? difference
        : new QueryCompiler(destination, schemas.getSchema(destination), 0)
            .findVersion3Syntax(query);
  }

  @Override
  public void checkAnalysisChange(IndexMetadata previous, IndexMetadata updated) {
    DefinitionLimits.checkSettings(
        AnalysisSettings.parseSettings(updated.settings(), updated.analysisVersion()),
        AnalysisSettings.parseSettings(previous.settings(), previous.analysisVersion()));
  }

  @Override
  public @Nullable Supplier<?> findPreparation(IndexMetadata index, boolean newAnalysis) {
    AnalysisSettings settings =
        AnalysisSettings.parseSettings(index.settings(), index.analysisVersion());
    if (newAnalysis && !settings.equals(checkedSettings)) {
      DefinitionLimits.checkSettings(settings, null);
      if (!OptionLimits.isAccepted()) {
        checkedSettings = settings;
      }
    }
    if (!schemas.needsBuild(settings)) {
      return null;
    }
    // The regular expressions of an analyzer run on each term of its synonyms.
    Supplier<?> build = () -> schemas.getAnalyzers(index);
    return newAnalysis ? () -> StepBudget.runInRequestScope(build) : build;
  }

  /**
   * Refuses what a node of format version 3, which can hold a copy of {@code index}, would ignore.
   */
  private static void checkVersion3Mapping(IndexMetadata index) {
    Mapping mapping = index.mapping();
    for (FieldMapping field : mapping.fields().values()) {
      if (field.type() == FieldType.KNN_VECTOR) {
        throw createVersionError("type: knn_vector", field, index);
      }
    }
    Stream.concat(Stream.of(mapping.root()), mapping.fields().values().stream())
        .forEach(
            field ->
                VERSION_4_PARAMETERS.stream()
                    .filter(name -> field.findParameter(name) != null)
                    .forEach(
                        name -> {
                          throw createVersionError(
                              name + ": " + field.findParameter(name), field, index);
                        }));
  }

  private static WulanException createVersionError(
      String parameter, FieldMapping field, IndexMetadata index) {
    return WulanException.createIllegalArgument(
        "[%s] on field [%s] needs analysis version 4, but the index has version %d; finalize any upgrade, and then create a new index"
            .formatted(parameter, field.path(), index.analysisVersion()));
  }

  private static void checkField(SchemaField field) {
    String constant = field.getMapping().findString("value");
    if (constant != null) {
      TokenChecker.checkTermLength(field, field.toTerm(constant));
    }
    if (field.getHandler().isStructured()
        && !(field.multiFields.isEmpty() && field.copyToPaths.isEmpty())) {
      throw MappingErrors.createParsingError(
          "[fields] and [copy_to] are not supported on the "
              + field.getMapping().getTypeName()
              + " field ["
              + field.getPath()
              + "]");
    }
    try {
      new ValueParser(IndexingCost.createUpperBound(Long.MAX_VALUE, 0), true)
          .parseNullValue(field, null);
    } catch (WulanException cause) {
      throw MappingErrors.createParsingError(
          "Error parsing [null_value] on field [" + field.getPath() + "]", cause);
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
  }
}
