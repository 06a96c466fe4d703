package wulan.engine.index;

/**
 * A search of a shared index has requested what only a shard's own index has. The search is
 * repeated on the shards, so this has no stack trace.
 */
public final class ShardRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code subject} names what was requested. */
  public ShardRequiredException(String subject) {
    super(subject, null, false, false);
  }
}
