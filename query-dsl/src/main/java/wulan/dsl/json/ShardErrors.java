package wulan.dsl.json;

import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/** The errors of a search body that a parser detects here, but OpenSearch on its shards. */
public final class ShardErrors {
  private static final String TYPE = "search_phase_execution_exception";

  private ShardErrors() {}

  public static WulanException wrapCause(String reason, WulanException cause) {
    return new Failure(400, TYPE, reason).withCause(cause.getFailure()).toException();
  }

  public static boolean isShardError(WulanException exception) {
    return exception.getFailure().type().equals(TYPE);
  }
}
