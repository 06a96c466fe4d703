package wulan.snapshot.service;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Unit;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.task.BlockingExecutor;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.RepositoryUnavailableException;

/**
 * Counts the ended calls to {@code store} in {@code callCount}, so that a stall can be detected,
 * and reports the failures that can pass as {@link RepositoryUnavailableException}.
 *
 * @param changeCheck runs before each call that changes the store, and throws to prevent it
 */
record MonitoredBlobStore(BlobStore store, AtomicLong callCount, Runnable changeCheck)
    implements BlobStore {
  /** Bounds the duration of one call. */
  private static final int MAX_DELETED_COUNT = 1000;

  /** The JDK has no exception types for these errors of a file system. */
  private static final Pattern PERMANENT_ERROR =
      Pattern.compile("No space left|quota exceeded|Read-only file system|Not a directory");

  private interface Action {
    void runAction() throws IOException;
  }

  private static IOException classifyFailure(IOException exception) {
    return switch (exception) {
      case NoSuchFileException _, AccessDeniedException _, EOFException _, CorruptDataException _ ->
          exception;
      default ->
          PERMANENT_ERROR.matcher(String.valueOf(exception.getMessage())).find()
              ? exception
              : new RepositoryUnavailableException(exception);
    };
  }

  @Override
  public void writeBlob(String name, byte[] bytes, int length) throws IOException {
    changeCheck.run();
    runAction(() -> store.writeBlob(name, bytes, length));
  }

  @Override
  public byte[] readBlob(String name) throws IOException {
    return runCall(() -> store.readBlob(name));
  }

  @Override
  public void readRange(String name, long offset, byte[] target, int length) throws IOException {
    runAction(() -> store.readRange(name, offset, target, length));
  }

  @Override
  public SortedMap<String, Long> listBlobs(String directory) throws IOException {
    return runCall(() -> store.listBlobs(directory));
  }

  @Override
  public void deleteBlobs(List<String> names) throws IOException {
    for (int from = 0; from < names.size(); from += MAX_DELETED_COUNT) {
      List<String> batch = names.subList(from, Math.min(names.size(), from + MAX_DELETED_COUNT));
      changeCheck.run();
      runAction(() -> store.deleteBlobs(batch));
    }
  }

  @Override
  public @Nullable Register readRegister(String name) throws IOException {
    return runCall(() -> Optional.ofNullable(store.readRegister(name))).orElse(null);
  }

  @Override
  public boolean replaceRegister(String name, @Nullable String expectedTag, byte[] bytes)
      throws IOException {
    changeCheck.run();
    return runCall(() -> store.replaceRegister(name, expectedTag, bytes));
  }

  @Override
  public boolean confirmRegister(String name, Register register) throws IOException {
    return runCall(() -> store.confirmRegister(name, register));
  }

  @Override
  public void deleteRegister(String name) throws IOException {
    changeCheck.run();
    runAction(() -> store.deleteRegister(name));
  }

  private void runAction(Action action) throws IOException {
    runCall(
        () -> {
          action.runAction();
          return Unit.INSTANCE;
        });
  }

  private <T> T runCall(BlockingExecutor.Task<T> call) throws IOException {
    try {
      return call.runTask();
    } catch (IOException exception) {
      throw classifyFailure(exception);
    } finally {
      callCount.incrementAndGet();
    }
  }
}
