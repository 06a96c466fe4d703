package wulan.bench.run;

import java.util.SplittableRandom;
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

  /** A prime above every slot count, which scatters the busy listings over the ID range. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private final Model model;
  private final QueryGenerator queries;
  private final Zipf indexRanks;
  private final Zipf listingRanks;
  private final int loadedCount;
  private final double newListingFraction;
  private final boolean hasUnseededQueries;

  OperationSampler(Model model, Traffic traffic) {
    this.model = model;
    queries =
        new QueryGenerator(
            model.getGenerator(), traffic.hasUniqueQueries(), traffic.freshPercent());
    loadedCount = model.getPartition().getLoadedCount();
    newListingFraction = traffic.addsListings() ? NEW_LISTING_FRACTION : 0;
    hasUnseededQueries = traffic.hasUnseededQueries();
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
    return queries.sampleQuery(
        sampleIndex(random), hasUnseededQueries ? new SplittableRandom() : random);
  }

  /** Chooses a write and marks it as pending in the model. */
  Write beginWrite(SplittableRandom random) {
    int index = sampleIndex(random);
    IndexModel indexModel = model.getIndex(index);
    int nowSecond = (int) (System.currentTimeMillis() / 1000);
    return random.nextDouble() < newListingFraction
        ? indexModel.beginCreate(nowSecond)
        : indexModel.beginEdit(sampleSlot(index, random), nowSecond);
  }
}
