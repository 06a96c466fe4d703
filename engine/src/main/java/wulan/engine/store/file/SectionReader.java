package wulan.engine.store.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Unit;

/**
 * The references of one thread to the memory of {@link Section}s. They last until the end of the
 * thread's current task, or until one of its reads finds the {@link BlockCache} overfull. So that
 * memory must not be passed to another task or thread.
 *
 * <p>A thread that reads a store runs tasks, by {@link #runTask} or in a {@link SectionReaderPool}.
 * Outside of a task, its references never end, and it gets none to a preloaded section: a read
 * during that section's eviction throws an {@link IllegalStateException}.
 */
public final class SectionReader {
  private static final AtomicInteger RELEASE_COUNT = new AtomicInteger();
  private static final Set<SectionReader> READERS = ConcurrentHashMap.newKeySet();
  private static final ThreadLocal<SectionReader> CURRENT =
      ThreadLocal.withInitial(SectionReader::registerThread);

  private final Thread thread = Thread.currentThread();

  /** A task keeps one image of a section until it releases that. Own thread only. */
  private final Map<Section, SectionImage> imagesBySection = new WeakHashMap<>();

  private @Nullable Section lastSection;
  private @Nullable SectionImage lastImage;

  /** One element for each reference that the current task holds. Guarded by {@code this}. */
  private final List<SectionImage> referencedImages = new ArrayList<>();

  /** Guarded by {@code this}. */
  private boolean running;

  // The remaining fields are for the own thread only.
  private long loadedBytes;
  private int handledRequestCount;

  /** Is above 1 while the repair of a corrupt block reads other sections. */
  private int loadDepth;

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
   * long task calls it regularly, because it otherwise retains evicted sections until the cache is
   * overfull.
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

  /**
   * Returns a number that changes whenever a read releases memory. What the calling task has got
   * from {@link Section#loadRange} is valid while this equals its value directly after that call.
   */
  public static int getReleaseCount() {
    // Only the calling thread's own increments matter. Those of others cause a needless lookup.
    return RELEASE_COUNT.getPlain();
  }

  /**
   * Releases the task's evicted images if {@code cache} has requested it, unless they are small.
   * The task then loads the blocks that it still needs into new images.
   */
  void releaseEvictedImages(BlockCache cache) {
    int requestCount = cache.getReleaseRequestCount();
    if (requestCount != handledRequestCount && loadDepth == 0) {
      handledRequestCount = requestCount;
      releaseImages(takeEvictedImages(cache.getTaskAllowanceBytes()));
    }
  }

  /** Removes the references to evicted images if those exceed {@code allowanceBytes}. */
  private synchronized List<SectionImage> takeEvictedImages(long allowanceBytes) {
    long evictedBytes = 0;
    for (SectionImage image : referencedImages) {
      evictedBytes += image.isDetached() ? image.getResidentBytes() : 0;
    }
    if (evictedBytes <= allowanceBytes) {
      return List.of();
    }
    List<SectionImage> images = referencedImages.stream().filter(SectionImage::isDetached).toList();
    referencedImages.removeAll(new HashSet<>(images));
    return images;
  }

  private void releaseImages(List<SectionImage> images) {
    if (!images.isEmpty()) {
      RELEASE_COUNT.incrementAndGet();
      imagesBySection.values().removeIf(new HashSet<>(images)::contains);
      lastSection = null;
      lastImage = null;
      images.forEach(SectionImage::releaseReference);
    }
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  /** Loads a block into {@code image}, and releases no reference meanwhile. */
  void loadBlock(SectionImage image, int blockIndex, int blockLength, Section.BlockReader source)
      throws IOException {
    loadDepth++;
    try {
      image.loadBlock(blockIndex, blockLength, source);
    } finally {
      loadDepth--;
    }
    loadedBytes += blockLength;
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
    if (blockBuffer != null) {
      blockBuffer.dropBlock();
    }
    if (lastSection != null || !releasedImages.isEmpty()) {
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
