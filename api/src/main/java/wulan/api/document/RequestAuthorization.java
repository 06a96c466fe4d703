package wulan.api.document;

/** The checks that a client's request has passed, which it repeats after a wait. Thread-safe. */
public interface RequestAuthorization {
  RequestAuthorization IRREVOCABLE = new RequestAuthorization() {};

  /** Returns whether this node would know of every acknowledged change of the privileges. */
  default boolean isCurrent() {
    return true;
  }

  /** Repeats the request's successful checks on the latest state, and throws as they would. */
  default void repeatChecks() {}
}
