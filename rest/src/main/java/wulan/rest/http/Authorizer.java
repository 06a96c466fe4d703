package wulan.rest.http;

/** The privileges of one authenticated client. Thread-safe. */
@FunctionalInterface
public interface Authorizer {
  Authorizer UNRESTRICTED = (_, _) -> {};

  /**
   * Throws a 403 unless the client has {@code access} to everything that {@code indexExpression}
   * (comma-separated names, aliases and wildcards) can name.
   */
  void authorizeRequest(Access access, String indexExpression);
}
