package wulan.rest.http;

import org.jspecify.annotations.Nullable;
import wulan.api.document.RequestAuthorization;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.job.Job;

/** The privileges of the client of one request. Thread-safe. */
@FunctionalInterface
public interface Authorizer extends RequestAuthorization {
  Authorizer UNRESTRICTED = (_, _) -> {};

  /** A probe without a credential, whose body is discarded. */
  Authorizer ANONYMOUS =
      (_, _) -> {
        throw new WulanException(401, "security_exception", "the request has no credential");
      };

  /**
   * Throws a 403 unless the client has {@code access} to everything that {@code indexExpression}
   * (comma-separated names, aliases and wildcards) can name.
   */
  void authorizeRequest(Access access, String indexExpression);

  /** Returns whether {@link #authorizeRequest} passes. */
  default boolean permitsRequest(Access access, String indexExpression) {
    try {
      authorizeRequest(access, indexExpression);
      return true;
    } catch (WulanException _) {
      return false;
    }
  }

  @Override
  default boolean administersIndex(String indexName) {
    return permitsRequest(Access.ADMIN, indexName);
  }

  /** Returns the name by which request memory is shared. Without security all clients have one. */
  default String getClientName() {
    return "";
  }

  /** Returns the client's credential if that can be deleted, or else null. */
  default Job.@Nullable CredentialId findCredentialId() {
    return null;
  }

  /** Returns whether a new cluster state can withdraw the client's privileges. */
  default boolean isRevocable() {
    return false;
  }

  /** Returns the highest access that the request has been granted so far. */
  default Access getHighestAccess() {
    return Access.ADMIN;
  }

  /**
   * Calls back once a state lease covers the time of this call, or fails with a 503. Data loop
   * only.
   */
  default void awaitCurrent(long timeoutNanos, Callback<Unit> callback) {
    callback.onSuccess(Unit.INSTANCE);
  }
}
