package wulan.rest.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.document.WriteOptions;
import wulan.api.query.Query;
import wulan.api.script.Script;
import wulan.api.write.RefreshPolicy;
import wulan.coordinator.search.SearchScope;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.script.ScriptParser;
import wulan.dsl.search.SortParser;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.jobs.JobService;
import wulan.rest.document.WriteParameters;
import wulan.rest.document.WriteSpec;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.script.CompiledScript;
import wulan.script.compiler.ScriptContext;

/** Reads the parameters that a reindex and the writes by query share. */
record JobRequestParser(RestRequest request, JsonOptions body) {
  /** Every node receives the script of a job, and every batch carries it. */
  private static final int MAX_SCRIPT_BYTES = 4 << 20;

  static final int DEFAULT_BATCH_SIZE = 1000;
  private static final int MAX_SLICE_COUNT = 128;

  /** Reads the rest of the URL and of the body. {@code sort} is in JSON form. */
  JobParameters parseParameters(
      JobAction action, SearchScope scope, Query query, @Nullable JsonNode sort, int batchSize) {
    if (batchSize < 1) {
      throw WulanException.createValidationError(
          "the batch size must be at least 1, but was [" + batchSize + "]");
    }
    int sliceCount = parseSliceCount();
    String conflicts =
        WriteSpec.parseChoice(
            "conflicts",
            request.getString("conflicts", body.getString("conflicts", "abort")),
            "abort",
            "proceed");
    long maxDocumentCount = parseMaxDocumentCount(action, sliceCount);
    body.checkFullyRead();
    WriteOptions options = WriteParameters.parseOptions(request);
    return new JobParameters(
        action,
        scope,
        query,
        sort == null ? List.of() : SortParser.parseSort(sort),
        batchSize,
        maxDocumentCount,
        sliceCount,
        conflicts.equals("proceed"),
        options.refresh() != RefreshPolicy.NONE,
        options.requiredCopyCount(),
        request.getString("timeout") == null ? Long.MAX_VALUE : options.timeoutNanos(),
        Math.max(0, request.getNanos("scroll", Nanos.ofSeconds(300))));
  }

  /** Returns the action that starts the job, and answers with its outcome or its task ID. */
  RestHandler.Action prepareStart(JobService jobs, JobParameters parameters) {
    boolean waits = request.getBoolean("wait_for_completion", true);
    boolean human = request.getBoolean("human", false);
    double rate = parseRate(request.getString("requests_per_second", "-1"));
    return callback ->
        jobs.startJob(
            parameters,
            rate,
            !waits,
            request.getAuthorizer(),
            callback.onResult(
                job ->
                    callback.onSuccess(
                        waits
                            ? new JobReport(
                                    job,
                                    requireNonNull(
                                        new JobService.JobStatus(job, null).findSummary()),
                                    human)
                                .toResponse()
                            : RestResponse.ofJson(
                                200, Json.createObject().put("task", job.formatTaskId())))));
  }

  /** Compiles the script of a job, so that an invalid one is a 400 before the job starts. */
  static @Nullable Script findScript(JsonOptions body) {
    Script script = ScriptParser.findScript(body);
    if (script == null) {
      return null;
    } else if (script.estimateBytes() > MAX_SCRIPT_BYTES) {
      throw WulanException.createIllegalArgument(
          "the [script] of a job can take at most %d bytes with its params, but took %d"
              .formatted(MAX_SCRIPT_BYTES, script.estimateBytes()));
    }
    CompiledScript.compileScript(script.source(), ScriptContext.UPDATE);
    return script;
  }

  /** A null query is usually an unset variable, and would select every document. */
  static @Nullable JsonNode findQuery(JsonOptions options) {
    if (options.hasNull("query")) {
      throw WulanException.createParsingError("[query] must be an object, but was null");
    }
    return options.findNode("query");
  }

  /** Returns documents a second, or infinity. */
  static double parseRate(String text) {
    double rate =
        text.matches("\\d{1,15}(\\.\\d{1,30})?([eE][-+]?\\d{1,2})?") ? Double.parseDouble(text) : 0;
    if (rate == 0 && !text.matches("-1(\\.0+)?")) {
      throw WulanException.createIllegalArgument(
          "[requests_per_second] must be a number greater than 0, or -1 to disable throttling, but was ["
              + text
              + "]");
    }
    return rate == 0 ? Double.POSITIVE_INFINITY : rate;
  }

  /** Every job already runs its shards in parallel, so {@code auto} divides nothing further. */
  private int parseSliceCount() {
    int sliceCount = "auto".equals(request.getString("slices")) ? 1 : request.getInt("slices", 1);
    if (sliceCount < 1 || sliceCount > MAX_SLICE_COUNT) {
      throw WulanException.createIllegalArgument(
          "[slices] must be a positive integer or the string \"auto\", and at most %d, but was [%d]"
              .formatted(MAX_SLICE_COUNT, sliceCount));
    }
    return sliceCount;
  }

  /** {@code size} is an old name of {@code max_docs} in a reindex, and otherwise the batch size. */
  private long parseMaxDocumentCount(JobAction action, int sliceCount) {
    boolean writesByQuery =
        action instanceof JobAction.Delete || action instanceof JobAction.Update;
    List<String> values =
        Stream.of(
                body.findString("max_docs"),
                writesByQuery ? null : body.findString("size"),
                request.getString("max_docs"))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (values.size() > 1) {
      throw WulanException.createIllegalArgument(
          "[max_docs] set to two different values [%s] and [%s]"
              .formatted(values.get(0), values.get(1)));
    }
    long count =
        values.isEmpty() ? Long.MAX_VALUE : WriteSpec.parseLong("max_docs", values.getFirst());
    if (count < sliceCount) {
      throw WulanException.createValidationError(
          "max_docs must be greater than 0 and at least [slices], but was [" + count + "]");
    }
    return count;
  }
}
