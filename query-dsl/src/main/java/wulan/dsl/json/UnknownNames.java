package wulan.dsl.json;

import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/** The errors for a key, query type or aggregation type that no parser knows. */
public final class UnknownNames {
  private static final String DETAIL = "unknown_name";

  private UnknownNames() {}

  /** Returns {@code exception} with {@code name} as a field of its error object. */
  public static WulanException addUnknownName(WulanException exception, String name) {
    return exception.getFailure().withDetail(DETAIL, name).toException();
  }

  /** Returns whether {@code failure} or one of its causes is from {@link #addUnknownName}. */
  public static boolean hasUnknownName(Failure failure) {
    return failure.details().containsKey(DETAIL)
        || (failure.cause() != null && hasUnknownName(failure.cause()));
  }
}
