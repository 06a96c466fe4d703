package wulan.state;

/** Checks what only the engine can: analyzers, the index sort and alias filters. Thread-safe. */
@FunctionalInterface
public interface IndexValidator {
  /** Throws a 400 if a shard could not be opened with {@code index}. */
  void validateIndex(IndexMetadata index);
}
