package wulan.api.document;

import org.jspecify.annotations.Nullable;

/** The checks that a client's request has passed, which it repeats after a wait. Thread-safe. */
public interface RequestAuthorization {
  RequestAuthorization IRREVOCABLE = new RequestAuthorization() {};

  /** Returns whether this node would know of every acknowledged change of the privileges. */
  default boolean isCurrent() {
    return true;
  }

  /** Returns the name of the client's credential if that can be deleted, or else null. */
  default @Nullable String findCredentialName() {
    return null;
  }

  /** Repeats the request's successful checks on the latest state, and throws as they would. */
  default void repeatChecks() {}

  /** Returns whether the client has the role {@code admin} on the index {@code indexName}. */
  default boolean administersIndex(String indexName) {
    return true;
  }
}
