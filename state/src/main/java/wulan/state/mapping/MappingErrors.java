package wulan.state.mapping;

import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/** Failures of mappings and of the documents that are parsed against them. */
public final class MappingErrors {
  public static final String PARSING_TYPE = "mapper_parsing_exception";

  private MappingErrors() {}

  public static WulanException createParsingError(String reason) {
    return new WulanException(400, PARSING_TYPE, reason);
  }

  public static WulanException createParsingError(String reason, WulanException cause) {
    return new Failure(400, PARSING_TYPE, reason).withCause(cause.getFailure()).toException();
  }
}
