package wulan.engine.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RingCacheTest {
  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[RingCache.MAX_VALUE_BYTES]);

  private static byte[] createValue(long key) {
    SplittableRandom random = new SplittableRandom(key);
    byte[] value = new byte[key % 100 == 0 ? RingCache.MAX_VALUE_BYTES : random.nextInt(700)];
    random.nextBytes(value);
    return value;
  }

  private static byte[] findValue(RingCache cache, long key) {
    byte[] buffer = BUFFER.get();
    int length = cache.readValue(key, buffer);
    return length < 0 ? null : Arrays.copyOf(buffer, length);
  }

  @Test
  void keepsTheNewestEntries() throws IOException {
    RingCache cache = new RingCache(1 << 20);
    for (long key = 1; key <= 10_000; key++) {
      byte[] value = createValue(key);
      cache.putValue(key, Arrays.copyOf(value, value.length + 3), value.length);
      assertThat(findValue(cache, key)).isEqualTo(value);
    }

    assertThat(LongStream.rangeClosed(1, 5_000).mapToObj(key -> findValue(cache, key)))
        .containsOnlyNulls();
    assertThat(LongStream.rangeClosed(9_001, 10_000).mapToObj(key -> findValue(cache, key)))
        .doesNotContainNull();
  }

  @Test
  void neverReturnsAnEntryThatIsBeingOverwritten() throws Exception {
    RingCache cache = new RingCache(32 << 10);
    List<byte[]> values =
        LongStream.rangeClosed(0, 200).mapToObj(RingCacheTest::createValue).toList();
    Callable<Integer> worker =
        () -> {
          int hitCount = 0;
          for (int i = 0; i < 200_000; i++) {
            int key = ThreadLocalRandom.current().nextInt(1, values.size());
            byte[] found = findValue(cache, key);
            if (found == null) {
              cache.putValue(key, values.get(key), values.get(key).length);
            } else if (Arrays.equals(found, values.get(key))) {
              hitCount++;
            } else {
              throw new AssertionError("key " + key + " has another value");
            }
          }
          return hitCount;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (Future<Integer> hitCount : threads.invokeAll(Collections.nCopies(4, worker))) {
        assertThat(hitCount.get()).isPositive();
      }
    }
  }
}
