package wulan.engine.store.file;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Unit;

/**
 * The references of one thread to the memory of {@link Section}s. They last until the end of the
 * thread's current task, so that memory must not be passed to another task or thread.
 *
 * <p>A thread that reads a store runs tasks, by {@link #runTask} or in a {@link SectionReaderPool}.
 * Outside of a task, its references never end, and it gets none to a preloaded section: a read
 * during that section's eviction throws an {@link IllegalStateException}.
 */
public final class SectionReader {
  /** A task that has loaded less is never stopped, so that merges fail no ordinary search. */
  private static final long LARGE_TASK_BYTES = 16 << 20;

  private static final long WAIT_CHECK_MILLIS = 20;

  private static final Set<SectionReader> READERS = ConcurrentHashMap.newKeySet();
  private static final ThreadLocal<SectionReader> CURRENT =
      ThreadLocal.withInitial(SectionReader::registerThread);

  private final Thread thread = Thread.currentThread();

  /** A task keeps one image of a section, which bounds what a long task holds. Own thread only. */
  private final Map<Section, SectionImage> imagesBySection = new WeakHashMap<>();

  private @Nullable Section lastSection;
  private @Nullable SectionImage lastImage;

  /** One element for each reference that the current task holds. Guarded by {@code this}. */
  private final List<SectionImage> referencedImages = new ArrayList<>();

  /** Guarded by {@code this}. */
  private boolean running;

  // What the current task has loaded, and where. Own thread only.
  private long loadedBytes;
  private @Nullable BlockCache cache;
  private @Nullable BlockCacheExceededException rejection;

  private boolean exclusive;
  private @Nullable BlockBuffer blockBuffer;

  private SectionReader() {}

  /** Runs {@code task}, and then releases this thread's references. Tasks cannot be nested. */
  public static <T, X extends Throwable> T callTask(ScopedValue.CallableOp<T, X> task) throws X {
    SectionReader reader = getCurrent();
    reader.startTask();
    try {
      return task.call();
    } finally {
      reader.finishTask();
    }
  }

  /** As {@link #callTask}, without a result. */
  public static void runTask(Runnable task) {
    callTask(
        () -> {
          task.run();
          return Unit.INSTANCE;
        });
  }

  /**
   * Releases the references of this thread's task, which must have no memory of a section in use. A
   * long task calls it regularly, because it otherwise retains every section evicted since its
   * start.
   */
  public static void restartTask() {
    SectionReader reader = getCurrent();
    if (reader.isRunning()) {
      reader.finishTask();
      reader.startTask();
    }
  }

  public static SectionReader getCurrent() {
    return CURRENT.get();
  }

  /** As {@link #restartTask}, if the task has loaded much. For this reader's thread. */
  public void restartLargeTask() {
    if (loadedBytes > LARGE_TASK_BYTES) {
      restartTask();
    }
  }

  /**
   * Throws a {@link BlockCacheExceededException} if the task has loaded much, and the cache holds
   * far more than its capacity. Each call repeats that until the task restarts. For this reader's
   * thread.
   */
  public void checkLoadedBytes() {
    if (loadedBytes > LARGE_TASK_BYTES) {
      BlockCache loadedCache = requireNonNull(cache);
      long countedBytes = exclusive ? loadedBytes : loadedCache.getHeldBytes();
      if (rejection == null && loadedCache.exceedsTolerance(countedBytes) && isRunning()) {
        rejection = new BlockCacheExceededException(loadedBytes, loadedCache, exclusive);
      }
      if (rejection != null) {
        throw rejection;
      }
    }
  }

  /**
   * Restarts a task that {@link #checkLoadedBytes} has stopped, and runs {@code work} while no
   * other thread repeats one. Only its own loads then stop it, so concurrent large searches do not
   * all fail. {@code waitCheck} runs regularly during the wait, and can end it with an exception.
   */
  public <T, X extends Throwable> T repeatExclusively(
      Runnable waitCheck, ScopedValue.CallableOp<T, X> work) throws X {
    Semaphore permit = requireNonNull(cache).exclusivePermit;
    restartTask();
    try {
      while (!permit.tryAcquire(WAIT_CHECK_MILLIS, TimeUnit.MILLISECONDS)) {
        waitCheck.run();
        restartTask(); // An eviction can have given the task references.
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(
          "a thread that reads a store must not be interrupted", exception);
    }
    exclusive = true;
    try {
      return work.call();
    } finally {
      exclusive = false;
      restartTask();
      permit.release();
    }
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  void recordLoad(BlockCache target, long byteCount) {
    cache = target;
    loadedBytes += byteCount;
  }

  BlockBuffer getBlockBuffer() {
    if (blockBuffer == null) {
      blockBuffer = new BlockBuffer();
    }
    return blockBuffer;
  }

  /**
   * Gives every running task a reference to the shared {@code image}. Its section has already
   * dropped it, so a task that starts later cannot see it.
   */
  static void retainForRunningTasks(SectionImage image) {
    for (SectionReader reader : READERS) {
      synchronized (reader) {
        if (reader.running) {
          image.addReference();
          reader.referencedImages.add(image);
        }
      }
    }
  }

  private static SectionReader registerThread() {
    READERS.removeIf(reader -> !reader.thread.isAlive());
    SectionReader reader = new SectionReader();
    READERS.add(reader);
    return reader;
  }

  private synchronized boolean isRunning() {
    return running;
  }

  synchronized void startTask() {
    if (running) {
      throw new IllegalStateException(thread + " is already running a task");
    }
    running = true;
  }

  void finishTask() {
    List<SectionImage> releasedImages;
    synchronized (this) {
      running = false;
      releasedImages = referencedImages.isEmpty() ? List.of() : List.copyOf(referencedImages);
      referencedImages.clear();
    }
    releasedImages.forEach(SectionImage::releaseReference);
    loadedBytes = 0;
    rejection = null;
    if (blockBuffer != null) {
      blockBuffer.dropBlock();
    }
    if (lastSection != null) {
      lastSection = null;
      lastImage = null;
      imagesBySection.clear();
    }
  }

  /** Returns the image of {@code section} to which this thread has a reference, or null. */
  @Nullable SectionImage findImage(Section section) {
    if (section != lastSection) {
      SectionImage image = imagesBySection.get(section);
      if (image == null) {
        return null;
      }
      lastSection = section;
      lastImage = image;
    }
    return lastImage;
  }

  /** Takes over one reference to {@code image}. */
  void addImage(Section section, SectionImage image) {
    synchronized (this) {
      if (running) {
        referencedImages.add(image);
      }
    }
    imagesBySection.put(section, image);
    lastSection = section;
    lastImage = image;
  }
}
