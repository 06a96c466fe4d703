package wulan.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.script.compiler.Bindings;
import wulan.script.compiler.ClassCompiler;
import wulan.script.compiler.ScriptClass;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.Conversions;
import wulan.script.library.DocumentFields;
import wulan.script.library.Execution;
import wulan.script.library.FieldValues;
import wulan.script.syntax.CompileException;
import wulan.script.syntax.Program;

/** A script with its params, compiled for one context and one mapping. Thread-safe. */
public final class CompiledScript {
  private record Key(String source, ScriptContext context) {}

  /** The cache's capacity, in the estimated bytes of its classes. */
  private static final long MAX_CACHED_BYTES = 16 << 20;

  private static final int BYTES_PER_CLASS = 8 << 10;
  private static final int BYTES_PER_CHARACTER = 16;

  /** The most classes of one source, each of which is for other types of fields and params. */
  private static final int MAX_VARIANT_COUNT = 8;

  private static final Cache<Key, List<ScriptClass>> CLASSES =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_BYTES)
          .weigher(
              (Key key, List<ScriptClass> variants) ->
                  Math.toIntExact(
                      variants.size()
                          * (BYTES_PER_CLASS
                              + (long) BYTES_PER_CHARACTER * key.source().length()
                              + variants.getFirst().patternBytes())))
          .executor(Runnable::run)
          .build();

  private final String source;
  private final ScriptClass scriptClass;
  private final Map<String, @Nullable Object> params;
  private final @Nullable Object[] paramValues;

  private CompiledScript(
      String source, ScriptClass scriptClass, Map<String, @Nullable Object> params) {
    this.source = source;
    this.scriptClass = scriptClass;
    this.params = params;
    paramValues = scriptClass.paramNames().stream().map(params::get).toArray();
  }

  /** Compiles a script whose caller sets its variables for each run. An invalid one is a 400. */
  public static CompiledScript compileScript(String source, ScriptContext context) {
    return compileScript(source, context, null, _ -> FieldValues.Kind.OTHER);
  }

  /** Compiles a script that reads documents, with read-only params. An invalid one is a 400. */
  public static CompiledScript compileScript(
      String source,
      ScriptContext context,
      @Nullable JsonNode paramsJson,
      Function<String, FieldValues.Kind> fieldKinds) {
    Map<String, @Nullable Object> params =
        JsonValues.convertParams(paramsJson, context.hasConstantParams());
    Bindings bindings =
        new Bindings() {
          @Override
          public FieldValues.Kind getFieldKind(String name) {
            return fieldKinds.apply(name);
          }

          @Override
          public Class<?> getParamType(String name) {
            return Conversions.getUnboxedType(params.get(name));
          }
        };
    return new CompiledScript(source, loadClass(new Key(source, context), bindings), params);
  }

  private static ScriptClass loadClass(Key key, Bindings bindings) {
    List<ScriptClass> variants = Objects.requireNonNullElse(CLASSES.getIfPresent(key), List.of());
    for (ScriptClass variant : variants) {
      if (variant.matchesBindings(bindings)) {
        // The caller keeps the patterns also after the cache has evicted them.
        TaskMemory.reserveBytes(variant.patternBytes());
        return variant;
      }
    }
    try {
      ScriptClass compiled =
          ClassCompiler.compileClass(Program.parseProgram(key.source()), key.context(), bindings);
      CLASSES.put(
          key,
          Stream.concat(Stream.of(compiled), variants.stream()).limit(MAX_VARIANT_COUNT).toList());
      return compiled;
    } catch (CompileException exception) {
      throw ScriptFailures.convertCompileError(key.source(), exception);
    } catch (RuntimeException | LinkageError | StackOverflowError defect) {
      // A primary stops on any other exception, and the retry of the write would stop the next one.
      throw WulanException.convertException(defect);
    }
  }

  public boolean readsScore() {
    return scriptClass.readsScore();
  }

  /** Returns whether the script reads {@code params._source}. */
  public boolean readsSource() {
    return scriptClass.readsSource();
  }

  /**
   * Returns a runner for the calling thread.
   *
   * @param nowMillis the current time of every run
   * @param check runs regularly, and throws to stop the script
   */
  public ScriptRunner createRunner(@Nullable DocumentFields doc, long nowMillis, Runnable check) {
    Execution execution = scriptClass.createExecution(nowMillis, check);
    execution.params = params;
    execution.paramValues = paramValues;
    execution.doc = doc;
    return new ScriptRunner(source, execution);
  }
}
