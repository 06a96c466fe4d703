package wulan.coordinator.search;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import wulan.api.search.ShardFailure;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.network.Rpc;

/** The failures of the search path. */
public final class SearchFailures {
  /** Starts the names of the details that count the shards of a failed search. */
  public static final String SHARD_COUNT_PREFIX = "_shards.";

  private static final String TIMEOUT = "timeout_exception";
  private static final String NO_COPY = "no_shard_available_action_exception";

  private static final String CONTEXT_MISSING = "search_context_missing_exception";
  private static final int MAX_REASON_LENGTH = 2_048;

  private static final Comparator<ShardFailure> REPORT_ORDER =
      Comparator.comparing(SearchFailures::isUnmappedField)
          .thenComparing(failure -> failure.reason().getKind());

  /**
   * The refusals of an unmapped field by a sort, a collapse, a score function, and a nested or geo
   * query.
   */
  private static final Pattern UNMAPPED_FIELD_REASON =
      Pattern.compile(
          "[Nn]o mapping found for |failed to find (nested object|geo_point field) "
              + "|needs a geo_point field with doc values|a score function needs a mapped");

  private SearchFailures() {}

  public static Failure createTimeout() {
    return new Failure(504, TIMEOUT, "the shard did not answer within the [timeout] of the search");
  }

  public static boolean isTimeout(Failure failure) {
    return failure.getKind() == FailureKind.TIMEOUT || failure.type().equals(Rpc.TIMEOUT);
  }

  static WulanException createCancellation(int status, String reason) {
    return new WulanException(
        status, "task_cancelled_exception", "the search was cancelled " + reason);
  }

  /** Returns the failure of a search that nobody waits for. Only the metrics show its status. */
  public static WulanException createAbandonment() {
    return createCancellation(499, "because its caller no longer waits for it");
  }

  public static Failure createNoCopy(String reason) {
    return new Failure(503, NO_COPY, reason);
  }

  public static Failure createContextMissing(String id) {
    return new Failure(404, CONTEXT_MISSING, "No search context found for id [" + id + "]");
  }

  public static boolean isContextMissing(Failure failure) {
    return failure.type().equals(CONTEXT_MISSING);
  }

  /** Returns {@code failure} with its reasons cut off, since each shard of a search repeats it. */
  public static Failure truncateReasons(Failure failure) {
    String reason = failure.reason();
    int halfLength = MAX_REASON_LENGTH / 2;
    Failure truncated =
        reason.length() <= MAX_REASON_LENGTH
            ? failure
            : failure.withReason(
                reason.substring(0, reason.offsetByCodePoints(halfLength + 1, -1))
                    + "..."
                    + reason.substring(
                        reason.offsetByCodePoints(reason.length() - halfLength, -1)));
    return failure.cause() == null
        ? truncated
        : truncated.withCause(truncateReasons(failure.cause()));
  }

  /**
   * Throws if {@code failures}, which are not empty, fail a search of {@code shardCount} shards.
   * config/node.options excludes this method and {@link #createSearchFailure} from compilation.
   */
  public static void checkFailures(
      List<ShardFailure> failures, int shardCount, SearchRequest request) {
    boolean allTimedOut = true;
    boolean rejected = false;
    for (ShardFailure failure : failures) {
      // The limit is on the whole response, so no shard is at fault.
      if (ResponseBudget.isSizeFailure(failure.reason())) {
        throw failure.reason().toException();
      }
      allTimedOut &= isTimeout(failure.reason());
      rejected |= failure.reason().getKind() == FailureKind.REJECTED;
    }
    boolean allShardsFailed = failures.size() == shardCount && !allTimedOut;
    boolean isAllowed = request.allowPartialResults() || (allTimedOut && request.allowTimeout());
    // A client can retry a rejection, which serves it better than a partial result.
    if (allShardsFailed || rejected || !isAllowed) {
      throw createSearchFailure(failures, shardCount);
    }
  }

  private static boolean isUnmappedField(ShardFailure failure) {
    return UNMAPPED_FIELD_REASON.matcher(failure.reason().reason()).find();
  }

  /**
   * Returns the error of a search that cannot be answered because of {@code failures}. An unmapped
   * field ranks last, because a write to a shard that failed otherwise can have added it.
   */
  public static WulanException createSearchFailure(List<ShardFailure> failures, int shardCount) {
    ShardFailure first = Collections.min(failures, REPORT_ORDER);
    String reason =
        failures.size() == shardCount
            ? "all shards failed"
            : "Partial shards failure: "
                + failures.size()
                + " of "
                + shardCount
                + " shards failed, such as ["
                + first.index()
                + "]["
                + first.shard()
                + "]";
    Failure failure =
        first
            .reason()
            .wrapFailure("search_phase_execution_exception", reason, Map.of("phase", "query"));
    if (failure.getKind().isServerError()) {
      failure =
          failure
              .withDetail(SHARD_COUNT_PREFIX + "total", Integer.toString(shardCount))
              .withDetail(
                  SHARD_COUNT_PREFIX + "successful", Integer.toString(shardCount - failures.size()))
              .withDetail(SHARD_COUNT_PREFIX + "failed", Integer.toString(failures.size()));
    }
    return failure.toException();
  }
}
