package wulan.server.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.SplittableRandom;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Zipf;
import wulan.server.kernel.ShardGroup.Edit;

/** The writes of one shard: the load of its listings, and then updates at 5 a second for ever. */
final class ListingHistory {
  private static final int START_SECOND = 1_735_689_600;
  private static final int UPDATES_PER_SECOND = 5;

  private final ListingGenerator listings;
  private final int firstId;
  private final int[] revisions;
  private final int[] bumpSeconds;
  private final Zipf listingRanks;
  private final SplittableRandom random;
  private int seqNo = -1;
  private int listingIndex;

  ListingHistory(ListingGenerator listings, int shard, int listingCount) {
    this.listings = listings;
    firstId = shard * listingCount;
    revisions = new int[listingCount];
    bumpSeconds = new int[listingCount];
    listingRanks = new Zipf(listingCount, 0.8);
    random = new SplittableRandom(shard);
  }

  /** Moves past the next write without generating its source. */
  void skipEdit() {
    if (++seqNo < revisions.length) {
      listingIndex = seqNo;
      bumpSeconds[listingIndex] = listings.getLoadedBumpSecond(0, firstId + listingIndex);
      return;
    }
    listingIndex = (int) (listingRanks.sampleRank(random) * 1_000_003L % revisions.length);
    OperationKind kind =
        listings.getWriteKind(0, firstId + listingIndex, ++revisions[listingIndex]);
    if (kind == OperationKind.BUMP || kind == OperationKind.CREATE) {
      bumpSeconds[listingIndex] = START_SECOND + (seqNo - revisions.length) / UPDATES_PER_SECOND;
    }
  }

  Edit generateEdit() {
    skipEdit();
    int id = firstId + listingIndex;
    int revision = revisions[listingIndex];
    byte[] source =
        listings.isPresent(0, id, revision)
            ? listings
                .generateListing(0, id, revision, bumpSeconds[listingIndex])
                .appendJson(new StringBuilder())
                .toString()
                .getBytes(UTF_8)
            : null;
    return new Edit(seqNo, Integer.toString(id), revision + 1L, source);
  }

  /** Returns the time of the last write. */
  long getNowMillis() {
    return 1000L * (START_SECOND + Math.max(0, seqNo - revisions.length) / UPDATES_PER_SECOND);
  }
}
