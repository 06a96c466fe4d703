package wulan.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import wulan.bench.check.IndexModel;
import wulan.bench.check.Model;
import wulan.bench.workload.Query;
import wulan.bench.workload.QueryGenerator;
import wulan.bench.workload.Traffic;
import wulan.bench.workload.Write;
import wulan.bench.workload.Zipf;

/** Chooses the index, listing and query of each operation. Thread-safe. */
final class OperationSampler {
  private static final double NEW_LISTING_FRACTION = 0.08;
  private static final double RECENT_LISTING_FRACTION = 0.05;

  /** With site operations, the feed writes the listings whose ID is a multiple of this. */
  private static final int FEED_ID_STRIDE = 3;

  /** The listings that an expiry examines for each write. The next write ends 15% of them. */
  private static final int EXPIRY_SCAN_FACTOR = 50;

  /** A prime above every slot count, which scatters the busy listings over the ID range. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private final Model model;
  private final QueryGenerator queries;
  private final Zipf indexRanks;
  private final Zipf listingRanks;
  private final int loadedCount;
  private final double newListingFraction;
  private final boolean hasUnseededQueries;
  private final boolean hasSiteOperations;

  OperationSampler(Model model, Traffic traffic) {
    this.model = model;
    queries =
        new QueryGenerator(
            model.getGenerator(), traffic.hasUniqueQueries(), traffic.freshPercent());
    loadedCount = model.getPartition().getLoadedCount();
    newListingFraction = traffic.addsListings() ? NEW_LISTING_FRACTION : 0;
    hasUnseededQueries = traffic.hasUnseededQueries();
    hasSiteOperations = traffic.hasSiteOperations();
    indexRanks = new Zipf(model.getDataset().indexCount(), 1);
    listingRanks = new Zipf(loadedCount, 0.8);
  }

  int sampleIndex(SplittableRandom random) {
    return indexRanks.sampleRank(random);
  }

  int sampleSlot(int index, SplittableRandom random) {
    int rank = listingRanks.sampleRank(random);
    return random.nextDouble() < RECENT_LISTING_FRACTION
        ? model.getIndex(index).getSlotCount() - 1 - rank
        : (int) (rank * RANK_MULTIPLIER % loadedCount);
  }

  Query sampleQuery(SplittableRandom random) {
    int index = sampleIndex(random);
    SplittableRandom queryRandom = hasUnseededQueries ? new SplittableRandom() : random;
    return hasSiteOperations
        ? queries.sampleSiteQuery(index, queryRandom)
        : queries.sampleQuery(index, queryRandom);
  }

  /** Chooses a write and marks it as pending in the model. */
  Write beginWrite(SplittableRandom random) {
    int index = sampleIndex(random);
    IndexModel indexModel = model.getIndex(index);
    Write write =
        random.nextDouble() < newListingFraction
            ? indexModel.beginCreate(getNowSecond())
            : indexModel.beginEdit(sampleSlot(index, random), getNowSecond());
    return hasSiteOperations && write.listing().id() % FEED_ID_STRIDE == 0
        ? write.toFeedEvent()
        : write;
  }

  /**
   * Begins {@code writeCount} feed events of one index, which create listings. At a constant size
   * they overwrite consecutive listings instead.
   */
  List<Write> beginImport(int writeCount, SplittableRandom random) {
    IndexModel indexModel = model.getIndex(sampleIndex(random));
    int firstSlot = random.nextInt(loadedCount);
    return IntStream.range(0, writeCount)
        .mapToObj(
            offset ->
                newListingFraction > 0
                    ? indexModel.beginCreate(getNowSecond())
                    : indexModel.beginEdit((firstSlot + offset) % loadedCount, getNowSecond()))
        .map(Write::toFeedEvent)
        .toList();
  }

  /** Begins up to {@code writeCount} sales and deletes in one range of IDs of one index. */
  List<Write> beginExpiry(int writeCount, SplittableRandom random) {
    IndexModel indexModel = model.getIndex(sampleIndex(random));
    int slotCount = indexModel.getSlotCount();
    int firstSlot = random.nextInt(slotCount);
    List<Write> writes = new ArrayList<>(writeCount);
    int scanCount = Math.min(slotCount, writeCount * EXPIRY_SCAN_FACTOR);
    for (int offset = 0; offset < scanCount && writes.size() < writeCount; offset++) {
      Write write = indexModel.beginExpiry((firstSlot + offset) % slotCount, getNowSecond());
      if (write != null) {
        writes.add(write);
      }
    }
    return writes;
  }

  private static int getNowSecond() {
    return (int) (System.currentTimeMillis() / 1000);
  }
}
