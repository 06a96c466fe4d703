package wulan.engine.percolate;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.AnalysisSettings;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldType;

/**
 * A signature for each field of a schema, which changes when a clause on that field can compile
 * differently. A saved search is indexed with the signatures of its fields. Its stored {@link
 * Requirements} are trusted only while those are current. Thread-safe.
 */
final class MappingSignatures {
  /** Raise this when a query compiles to other terms, or when {@link Features} changes. */
  static final int RULES_VERSION = 1;

  /** As {@link #RULES_VERSION}, for the texts of indices with {@link #GRAPH_FILTER_TYPES}. */
  private static final int GRAPH_RULES_VERSION = 2;

  /** A part of the name of each filter type that can emit synonyms or a token graph. */
  private static final List<String> GRAPH_FILTER_TYPES =
      List.of("synonym", "word_delimiter_graph", "common_grams", "cjk_bigram");

  /** The name whose signature covers all fields and the settings of the index. */
  private static final String ALL_FIELDS = "*";

  private static final ScopedValue<Consumer<String>> LOOKUP_LISTENER = ScopedValue.newInstance();
  private static final LoadingCache<IndexSchema, MappingSignatures> BY_SCHEMA =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(MappingSignatures::new);

  /** Each percolation with a dynamic field has its own schema, and definitions can be large. */
  private static final LoadingCache<AnalysisSettings, Long> ANALYSIS_HASHES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(MappingSignatures::hashDefinitions);

  /** A copy of a schema that reports each name that is looked up to {@link #LOOKUP_LISTENER}. */
  private static final class ObservedSchema extends IndexSchema {
    ObservedSchema(IndexSchema schema) {
      super(schema.getMapping(), schema.getSettings(), schema.getAnalyzers());
    }

    @Override
    public @Nullable SchemaField findField(String path) {
      LOOKUP_LISTENER.get().accept(path);
      return super.findField(path);
    }

    @Override
    public Map<String, SchemaField> findFieldsByName(String pattern) {
      LOOKUP_LISTENER.get().accept(pattern);
      return super.findFieldsByName(pattern);
    }
  }

  /** Compiles a query, and can also run it. */
  interface SchemaTask<T, X extends Exception> {
    T runTask(IndexSchema schema) throws X;
  }

  private final ObservedSchema observedSchema;

  private final Map<String, BytesRef> termsByName = new HashMap<>();

  private final Set<BytesRef> currentTerms;

  private MappingSignatures(IndexSchema schema) {
    observedSchema = new ObservedSchema(schema);
    AnalysisSettings analysis = schema.getAnalyzers().getSettings();
    String rules = RULES_VERSION + " " + analysis.analysisVersion();
    long analysisHash = ANALYSIS_HASHES.get(analysis);
    StringBuilder allFields =
        new StringBuilder(rules + " " + analysisHash)
            .append(IndexSettings.DEFAULT_FIELD.getValue(schema.getSettings()));
    for (String name : schema.getMapping().fields().keySet()) {
      SchemaField field = schema.findField(name);
      if (field != null) {
        // All other parameters that a query depends on are immutable.
        String description =
            String.join(
                " ",
                rules,
                name,
                field.getPath(),
                field.getMapping().findString("search_analyzer"),
                field.getMapping().findString("search_quote_analyzer"),
                field.getType() == FieldType.TEXT || field.isNormalized()
                    ? Long.toString(analysisHash)
                    : "");
        termsByName.put(name, createTerm(description));
        allFields.append('\n').append(description);
      }
    }
    termsByName.put(ALL_FIELDS, createTerm(allFields.toString()));
    currentTerms = Set.copyOf(termsByName.values());
  }

  private static long hashDefinitions(AnalysisSettings analysis) {
    String definitions = analysis.definitions().toString();
    return Features.hashText(
        GRAPH_FILTER_TYPES.stream().anyMatch(definitions::contains)
            ? definitions + GRAPH_RULES_VERSION
            : definitions);
  }

  static MappingSignatures getSignatures(IndexSchema schema) {
    return BY_SCHEMA.get(schema);
  }

  /**
   * Runs {@code compiler} on a schema, and adds the signatures that it depends on to {@code terms}.
   */
  <T> T recordDependencies(Set<BytesRef> terms, Function<IndexSchema, T> compiler) {
    Set<String> names = new HashSet<>();
    T result = recordLookups(names, compiler::apply);
    names.forEach(name -> terms.add(findTerm(name)));
    return result;
  }

  /** Runs {@code task} on a schema, and adds each name that it looks up to {@code names}. */
  <T, X extends Exception> T recordLookups(Set<String> names, SchemaTask<T, X> task) throws X {
    return ScopedValue.where(LOOKUP_LISTENER, names::add)
        .<T, X>call(() -> task.runTask(observedSchema));
  }

  /** Returns the term of a saved search that any change of the mapping or settings can affect. */
  BytesRef getTermOfAllFields() {
    return findTerm(ALL_FIELDS);
  }

  boolean isCurrent(BytesRef term) {
    return currentTerms.contains(term);
  }

  /**
   * A key of a {@code flat_object} or an implicit subfield depends on its parent. A pattern or an
   * unmapped name depends on all fields.
   */
  private BytesRef findTerm(String name) {
    BytesRef term = termsByName.get(name);
    if (term != null) {
      return term;
    }
    boolean isMapped =
        ScopedValue.where(LOOKUP_LISTENER, _ -> {}).call(() -> observedSchema.findField(name))
            != null;
    return findTerm(
        isMapped && name.indexOf('*') < 0 ? name.substring(0, name.lastIndexOf('.')) : ALL_FIELDS);
  }

  private static BytesRef createTerm(String description) {
    return new BytesRef(
        ByteBuffer.allocate(Long.BYTES).putLong(Features.hashText(description)).array());
  }
}
