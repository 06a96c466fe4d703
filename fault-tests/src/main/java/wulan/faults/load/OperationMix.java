package wulan.faults.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import wulan.faults.history.Document;
import wulan.faults.history.Event.Write;
import wulan.faults.history.Event.WriteKind;
import wulan.faults.history.Key;
import wulan.faults.load.IndexClient.Edit;

/**
 * Chooses operations and keys. Thread-safe. A few contended keys receive every kind of write; new
 * keys are written once, so that a lost write is not overwritten; listings are published, sold, and
 * then published again with an older external version.
 */
final class OperationMix {
  private static final int CONTENDED_GROUP_COUNT = 8;
  static final int MOST_WRITTEN_GROUP = CONTENDED_GROUP_COUNT - 1;
  private static final int GROUP_SIZE = 16;
  private static final int FIRST_LISTING_GROUP = 1_000_000_000;
  private static final int MULTI_GET_SIZE = 8;
  private static final int OPERATIONS_PER_FLUSH = 3000;
  private static final List<WriteKind> CONTENDED_KINDS =
      List.of(
          WriteKind.INDEX,
          WriteKind.INDEX,
          WriteKind.INDEX,
          WriteKind.UPDATE,
          WriteKind.UPDATE,
          WriteKind.UPDATE,
          WriteKind.NO_OP_UPDATE,
          WriteKind.CREATE,
          WriteKind.DELETE);

  private final AtomicLong lastWriteId = new AtomicLong();
  private final AtomicInteger keyCount = new AtomicInteger(CONTENDED_GROUP_COUNT * GROUP_SIZE);
  private final AtomicInteger listingCount = new AtomicInteger();
  private final List<Key> soldKeys = Collections.synchronizedList(new ArrayList<>());
  private final int bulkSize;

  OperationMix(int bulkSize) {
    this.bulkSize = bulkSize;
  }

  /**
   * Runs one operation. Dependent requests go through {@code otherClient}, which is usually another
   * node.
   */
  void runOperation(RandomGenerator random, IndexClient client, IndexClient otherClient) {
    int percentile = random.nextInt(100);
    if (random.nextInt(OPERATIONS_PER_FLUSH) == 0) {
      client.sendFlush();
    } else if (percentile < 25) {
      // A deposed primary can only answer this get with an older version.
      otherClient.sendGet(client.sendWrite(chooseEdit(random), "false").key());
    } else if (percentile < 31) {
      sendBulkAndRetry(random, client, otherClient);
    } else if (percentile < 43) {
      Document document = client.sendGet(chooseContendedKey(random)).document();
      if (document != null) {
        Edit edit =
            new Edit(
                document.key(),
                lastWriteId.incrementAndGet(),
                WriteKind.COMPARE_AND_SET,
                document.revision());
        sendAloneOrInBulk(random, otherClient, edit, "false");
      }
    } else if (percentile < 46) {
      sellListing(random, client, otherClient);
    } else if (percentile < 49) {
      if (!soldKeys.isEmpty()) {
        sendAloneOrInBulk(
            random,
            client,
            createEdit(soldKeys.get(random.nextInt(soldKeys.size())), WriteKind.REPUBLISH),
            "false");
      }
    } else if (percentile < 51) {
      Write write =
          sendAloneOrInBulk(
              random, client, chooseEdit(random), random.nextBoolean() ? "true" : "wait_for");
      otherClient.sendSearch(write.key().group(), random);
    } else if (percentile < 53) {
      client.sendRefresh();
      otherClient.sendSearch(chooseReadKey(random).group(), random);
    } else if (percentile < 73) {
      client.sendGet(chooseReadKey(random));
    } else if (percentile < 75) {
      client.sendMultiGet(
          Stream.generate(() -> chooseReadKey(random)).limit(MULTI_GET_SIZE).toList());
    } else if (percentile < 76) {
      client.sendScroll(chooseReadKey(random).group());
    } else if (percentile < 82) {
      otherClient.sendSearch(client.sendWrite(chooseEdit(random), "false").key().group(), random);
    } else if (percentile < 83) {
      client.searchPointInTime(chooseReadKey(random).group(), otherClient);
    } else {
      client.sendSearch(chooseReadKey(random).group(), random);
    }
  }

  /**
   * Returns writes that reveal what gets cannot: the version of a deleted contended key, and
   * whether each sold listing still has its tombstone.
   */
  List<Edit> createFinalEdits() {
    return Stream.concat(
            IntStream.range(0, CONTENDED_GROUP_COUNT * GROUP_SIZE)
                .mapToObj(number -> createEdit(createKey(0, number), WriteKind.CREATE)),
            List.copyOf(soldKeys).stream().map(key -> createEdit(key, WriteKind.REPUBLISH)))
        .toList();
  }

  Edit createNewKeyEdit() {
    return createEdit(createKey(0, keyCount.getAndIncrement()), WriteKind.CREATE);
  }

  /**
   * Sends a bulk request in which one key has several events, and then its retryable items again,
   * as a feed's connector does.
   */
  private void sendBulkAndRetry(
      RandomGenerator random, IndexClient client, IndexClient otherClient) {
    Key repeatedKey = chooseContendedKey(random);
    List<Edit> edits =
        Stream.generate(
                () ->
                    random.nextBoolean()
                        ? chooseEdit(random)
                        : createEdit(repeatedKey, chooseContendedKind(random)))
            .limit(bulkSize)
            .toList();
    List<Edit> retries =
        client.sendBulk(edits, "false").stream()
            .filter(write -> write.call().isRetryable())
            .map(write -> createEdit(write.key(), write.kind()))
            .toList();
    if (!retries.isEmpty()) {
      otherClient.sendBulk(retries, "false");
    }
  }

  private void sellListing(RandomGenerator random, IndexClient client, IndexClient otherClient) {
    Key key = createKey(FIRST_LISTING_GROUP, listingCount.getAndIncrement());
    if (client.sendWrite(createEdit(key, WriteKind.PUBLISH), "false").succeeded()
        && sendAloneOrInBulk(random, otherClient, createEdit(key, WriteKind.SELL), "false")
            .succeeded()) {
      soldKeys.add(key);
      client.sendGet(key);
    }
  }

  private static Write sendAloneOrInBulk(
      RandomGenerator random, IndexClient client, Edit edit, String refresh) {
    return random.nextBoolean()
        ? client.sendWrite(edit, refresh)
        : client.sendBulk(List.of(edit), refresh).getFirst();
  }

  private Edit chooseEdit(RandomGenerator random) {
    return random.nextInt(3) == 0
        ? createNewKeyEdit()
        : createEdit(chooseContendedKey(random), chooseContendedKind(random));
  }

  private static WriteKind chooseContendedKind(RandomGenerator random) {
    return CONTENDED_KINDS.get(random.nextInt(CONTENDED_KINDS.size()));
  }

  private Key chooseReadKey(RandomGenerator random) {
    return switch (random.nextInt(8)) {
      case 0 -> createKey(FIRST_LISTING_GROUP, chooseRecentNumber(random, listingCount.get() + 1));
      case 1, 2 -> createKey(0, chooseRecentNumber(random, keyCount.get()));
      default -> chooseContendedKey(random);
    };
  }

  private static Key chooseContendedKey(RandomGenerator random) {
    return createKey(0, chooseRecentNumber(random, CONTENDED_GROUP_COUNT * GROUP_SIZE));
  }

  /** Returns a number below {@code count}, skewed toward the highest. */
  private static int chooseRecentNumber(RandomGenerator random, int count) {
    return count - 1 - (int) (count * Math.pow(random.nextDouble(), 3));
  }

  private static Key createKey(int firstGroup, int number) {
    return new Key(firstGroup + number / GROUP_SIZE, number % GROUP_SIZE);
  }

  private Edit createEdit(Key key, WriteKind kind) {
    return new Edit(key, lastWriteId.incrementAndGet(), kind, null);
  }
}
