package wulan.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Passes a node's log to a thread of its own, so that a stalled disk or log collector blocks no
 * event loop. Beyond {@code maxQueuedBytes}, each write is dropped whole, and a later line gives
 * their number. Thread-safe.
 */
public final class NonBlockingLogStream extends OutputStream {
  private final OutputStream target;
  private final long maxQueuedBytes;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition queueChanged = lock.newCondition();
  private List<byte[]> queue = new ArrayList<>();

  /** Includes the writes that the thread has taken from the queue, and has not finished. */
  private long queuedBytes;

  private long droppedCount;

  private NonBlockingLogStream(OutputStream target, long maxQueuedBytes) {
    this.target = target;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  public static NonBlockingLogStream startStream(OutputStream target, long maxQueuedBytes) {
    NonBlockingLogStream stream = new NonBlockingLogStream(target, maxQueuedBytes);
    Thread.ofPlatform().name("log").daemon().start(stream::writeQueue);
    return stream;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    lock.lock();
    try {
      // Drops are consecutive, so that the line with their number is in their position.
      if (droppedCount > 0 || (queuedBytes > 0 && queuedBytes + length > maxQueuedBytes)) {
        droppedCount++;
      } else {
        addToQueue(Arrays.copyOfRange(bytes, offset, offset + length));
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the target has every accepted write, but at most for {@code timeout}. */
  public void awaitDrain(Duration timeout) {
    lock.lock();
    try {
      long remainingNanos = timeout.toNanos();
      while (queuedBytes > 0 && remainingNanos > 0) {
        remainingNanos = queueChanged.awaitNanos(remainingNanos);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      lock.unlock();
    }
  }

  private void addToQueue(byte[] bytes) {
    queue.add(bytes);
    queuedBytes += bytes.length;
    queueChanged.signalAll();
  }

  private void writeQueue() {
    long writtenBytes = 0;
    while (true) {
      List<byte[]> writes = takeWrites(writtenBytes);
      writtenBytes = writes.stream().mapToLong(bytes -> bytes.length).sum();
      try {
        for (byte[] bytes : writes) {
          target.write(bytes);
        }
      } catch (IOException _) {
        // No other output exists for this failure. The next writes are tried again.
      }
    }
  }

  /** Releases the {@code writtenBytes} of the previous result, and waits for further writes. */
  private List<byte[]> takeWrites(long writtenBytes) {
    lock.lock();
    try {
      queuedBytes -= writtenBytes;
      if (droppedCount > 0) {
        String line =
            "dropped " + droppedCount + " log lines, because standard error was blocked\n";
        addToQueue(line.getBytes(UTF_8));
        droppedCount = 0;
      }
      queueChanged.signalAll();
      while (queue.isEmpty()) {
        queueChanged.awaitUninterruptibly();
      }
      List<byte[]> writes = queue;
      queue = new ArrayList<>();
      return writes;
    } finally {
      lock.unlock();
    }
  }
}
