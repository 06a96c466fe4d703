package wulan.engine.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexNotFoundException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore.Fault;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.disk.CorruptDataException;

/**
 * Whether a store is open, closed or failed. Thread-safe and without locks, because any reader can
 * fail the store while it holds the lock of a block.
 */
final class StoreHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreHealth.class);

  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private volatile boolean closed;

  /** A format that is too old or too new is not corruption: another release can read it. */
  static boolean isCorruption(Exception exception) {
    for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
      if (cause instanceof CorruptDataException
          || cause instanceof CorruptRecordException
          || cause instanceof CorruptIndexException
          || cause instanceof IndexNotFoundException
          || cause instanceof NoSuchFileException
          || cause instanceof EOFException) {
        return true;
      }
    }
    return false;
  }

  boolean isOpen() {
    return !closed && failure.get() == null;
  }

  void ensureOpen() throws IOException {
    if (!isOpen()) {
      throw createException();
    }
  }

  /** Returns whether this call has closed the store. Calls must not overlap. */
  boolean markClosed() {
    boolean wasOpen = !closed;
    closed = true;
    return wasOpen;
  }

  /** Fails an open store because of {@code cause}, and returns what its callers now get. */
  IOException failStore(Exception cause) {
    if (!closed && failure.compareAndSet(null, cause)) {
      LOGGER.error("a shard store has failed", cause);
    }
    return createException();
  }

  /**
   * Returns what a flush, merge or garbage collection throws after {@code cause}. A corrupt or
   * unreadable record or a failure to write leaves the store as it was; anything else fails it.
   */
  IOException classifyRewriteFailure(Exception cause) {
    if (isOpen() && cause instanceof IOException exception) {
      if (exception instanceof CorruptRecordException
          || exception instanceof ReadFailedException
          || exception instanceof StoreRefusedException) {
        return exception;
      } else if (!isCorruption(exception)) {
        return new StoreRefusedException("cannot write a file: " + exception);
      }
    }
    return failStore(cause);
  }

  @Nullable Fault findFault() {
    Exception cause = failure.get();
    return cause == null ? null : new Fault(cause.toString(), classifyCause(cause));
  }

  private static Fault.Kind classifyCause(Exception exception) {
    for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
      if (cause instanceof ReadFailedException) {
        return Fault.Kind.UNREADABLE;
      }
    }
    return isCorruption(exception) ? Fault.Kind.CORRUPT : Fault.Kind.TRANSIENT;
  }

  /** Returns the exception for a call of a store that is not open. */
  IOException createException() {
    Exception cause = failure.get();
    if (cause == null) {
      return new IOException("the store is closed");
    }
    String message = "the store has failed: " + cause;
    if (classifyCause(cause) == Fault.Kind.UNREADABLE) {
      return new ReadFailedException(message, cause);
    }
    IOException exception =
        isCorruption(cause) ? new CorruptDataException(message) : new IOException(message);
    exception.initCause(cause);
    return exception;
  }
}
