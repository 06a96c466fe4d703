package wulan.engine.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiFunction;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.join.BitSetProducer;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;
import wulan.api.script.Script;
import wulan.engine.index.Cancellation;
import wulan.runtime.Invariants;
import wulan.runtime.WulanException;
import wulan.script.CompiledScript;
import wulan.script.ScriptFailures;
import wulan.script.ScriptRunner;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.Execution;
import wulan.script.library.FieldValues;

/** A script on documents, compiled for one index. Thread-safe. */
public final class DocumentScript {
  private final QueryCompiler compiler;
  private final CompiledScript compiled;

  /** The documents of the query's nesting level; null if the caller passes only its own hits. */
  private final @Nullable BitSetProducer levelDocs;

  /** An invalid script is a 400. */
  public DocumentScript(Script script, ScriptContext context, QueryCompiler compiler) {
    this(script, context, compiler, null);
  }

  /** Creates the script of a query on the current nesting level of {@code compilation}. */
  DocumentScript(Script script, ScriptContext context, Compilation compilation) {
    this(
        script,
        context,
        compilation.compiler,
        NestedDocuments.getLevelBits(compilation.getNestedPath()));
  }

  private DocumentScript(
      Script script,
      ScriptContext context,
      QueryCompiler compiler,
      @Nullable BitSetProducer levelDocs) {
    this.compiler = compiler;
    this.levelDocs = levelDocs;
    compiler.countScript(script);
    Cancellation.getCurrent().checkNow(); // A compilation can take milliseconds.
    compiled =
        CompiledScript.compileScript(
            script.source(),
            context,
            script.params(),
            name -> ColumnValues.getKind(compiler.getSchema().findField(name)));
  }

  public boolean readsScore() {
    return compiled.readsScore();
  }

  public boolean readsSource() {
    return compiled.readsSource();
  }

  /** Returns an evaluator for the calling thread. */
  public Evaluator createEvaluator() {
    return new Evaluator();
  }

  /** Runs the script on the documents of one segment at a time, in any order. */
  public final class Evaluator {
    private final SegmentFields fields = new SegmentFields(compiler);
    private final ScriptRunner runner =
        compiled.createRunner(fields, compiler.getNowMillis(), Cancellation.getCurrent()::checkNow);

    private @Nullable Bits liveDocs;

    private Evaluator() {
      fields.execution = runner.getVariables();
    }

    public Evaluator bindSegment(LeafReader reader) {
      fields.bindSegment(reader);
      liveDocs = reader.getLiveDocs();
      return this;
    }

    /** Announces the next {@code count} {@code docs}. It changes the speed, and no result. */
    public void beginBatch(int[] docs, int count) {
      fields.beginBatch(docs, count);
    }

    public ScriptRunner getRunner() {
      return runner;
    }

    /** Returns the values of {@code field} in {@code doc}. */
    public FieldValues readField(int doc, String field) {
      fields.setDocument(doc);
      return fields.getField(field);
    }

    public double computeNumber(int doc, float score) {
      if (!isLive(doc)) {
        return 0;
      }
      fields.setDocument(doc);
      try {
        return runner.computeNumber(score);
      } catch (WulanException failure) {
        throwIfOnLevel(failure, doc);
        return 0;
      }
    }

    public boolean matchesDocument(int doc) {
      if (!isLive(doc)) {
        return false;
      }
      fields.setDocument(doc);
      try {
        return runner.computeBoolean();
      } catch (WulanException failure) {
        throwIfOnLevel(failure, doc);
        return false;
      }
    }

    /** Returns the result on the live document {@code doc}, after {@code converter}. */
    public <T extends @Nullable Object> T computeValue(
        int doc, float score, BiFunction<Execution, @Nullable Object, T> converter) {
      Invariants.checkInvariant(isLive(doc), "a script must run only on a live document");
      fields.setDocument(doc);
      runner.getVariables().score = score;
      return runner.computeValue(converter);
    }

    /**
     * A query can visit a document that is deleted or that the client may not read. No script runs
     * on it, because even the duration of a run reveals its values.
     */
    private boolean isLive(int doc) {
      return liveDocs == null || liveDocs.get(doc);
    }

    /** A query can also visit a document of another nesting level, which must not fail it. */
    private void throwIfOnLevel(WulanException failure, int doc) {
      if (!failure.hasType(ScriptFailures.TYPE) || isOnLevel(doc)) {
        throw failure;
      }
    }

    private boolean isOnLevel(int doc) {
      if (levelDocs == null) {
        return true;
      }
      try {
        Bits docs = levelDocs.getBitSet(fields.getReader().getContext());
        return docs != null && docs.get(doc);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
