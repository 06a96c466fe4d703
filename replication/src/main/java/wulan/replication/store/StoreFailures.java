package wulan.replication.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreRefusedException;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.WulanException;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.task.BlockingExecutor;

/** The failure types of work on a store, which decide what happens to its copy. */
public final class StoreFailures {
  /** Store files are wrong. */
  public static final String CORRUPT_STORE = "corrupt_store_exception";

  /** One document is corrupt, and the store can serve the others. */
  static final String CORRUPT_RECORD = ShardFailures.CORRUPT_RECORD;

  /** A read of a store file has failed, and a later one can succeed. */
  static final String READ_FAILED = ShardFailures.READ_FAILED;

  /** The store has declined the work, and is intact. */
  public static final String REFUSED = "store_refused_exception";

  private StoreFailures() {}

  /** Returns a task that converts the exceptions and errors of {@code task} to these types. */
  public static <T> BlockingExecutor.Task<T> classifyFailures(BlockingExecutor.Task<T> task) {
    return () -> {
      try {
        return task.runTask();
      } catch (IOException
          | UncheckedIOException
          | InternalError
          | StackOverflowError
          | OutOfMemoryError thrown) {
        throw convertThrowable(thrown);
      }
    };
  }

  static WulanException convertFault(ShardStore.Fault fault) {
    String type =
        switch (fault.kind()) {
          case TRANSIENT -> WulanException.IO_FAILURE;
          case CORRUPT -> CORRUPT_STORE;
          case CORRUPT_RECORDS -> CORRUPT_RECORD;
          case UNREADABLE, UNREADABLE_RECORDS -> READ_FAILED;
        };
    return new WulanException(500, type, fault.description());
  }

  /** A 507 is not retried by the coordinator, which would repeat the work on every copy. */
  public static WulanException createRefusal(String reason) {
    return new WulanException(507, REFUSED, reason);
  }

  /** Returns whether the store must be closed, whichever task has failed with {@code failure}. */
  static boolean isFatal(WulanException failure) {
    return failure.hasType(WulanException.IO_FAILURE) || failure.hasType(CORRUPT_STORE);
  }

  /** Returns whether {@code failure} shows that the store's files are damaged. */
  static boolean isCorruption(WulanException failure) {
    return failure.hasType(CORRUPT_STORE) || failure.hasType(CORRUPT_RECORD);
  }

  public static WulanException convertThrowable(Throwable thrown) {
    String reason = String.valueOf(thrown.getMessage());
    return switch (thrown) {
      case UncheckedIOException unchecked when unchecked.getCause() != null ->
          convertThrowable(unchecked.getCause());
      case StoreRefusedException _ -> createRefusal(reason);
      case CorruptRecordException _ -> new WulanException(500, CORRUPT_RECORD, reason);
      case ReadFailedException _ -> new WulanException(500, READ_FAILED, reason);
      case InternalError _ -> new WulanException(500, WulanException.IO_FAILURE, thrown.toString());
      case CorruptDataException _ -> new WulanException(500, CORRUPT_STORE, thrown.toString());
      default -> WulanException.convertException(thrown);
    };
  }
}
