package wulan.replication.write;

/** Why a batch has ended before an item. Its write waits outside of its queue, and others run. */
public sealed interface Deferral
    permits Deferral.MemoryExhausted, Deferral.DocumentLocked, SlowScript {
  /** The node's update memory lacks {@code byteCount} bytes. */
  record MemoryExhausted(long byteCount) implements Deferral {}

  /** The {@link SlowScript} of another write has locked the document {@code id}. */
  record DocumentLocked(String id) implements Deferral {}
}
