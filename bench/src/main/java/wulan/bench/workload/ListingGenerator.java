package wulan.bench.workload;

import java.util.SplittableRandom;
import wulan.bench.workload.Catalog.Category;
import wulan.bench.workload.Catalog.City;

/**
 * Derives each revision of each listing, and the write that produces it, from {@code (seed, index,
 * id, revision)}. Immutable.
 *
 * <p>Revision 0 is a create. A sale or a delete is followed by a create that lists the item again,
 * so that a busy listing stays busy. The only other input is the second of the latest bump, which
 * comes from the wall clock so that a bumped listing sorts first. The milliseconds of that
 * timestamp are derived from the revision of the bump.
 */
public final class ListingGenerator {
  /** The revision of a listing that has never been written. */
  public static final int NO_REVISION = -1;

  /** The latest bump time that the load phase writes: 2025-01-01T00:00:00Z. */
  static final int LOADED_UNTIL_SECOND = 1_735_689_600;

  private static final int LOADED_PERIOD_SECONDS = 90 * 86_400;

  private enum Aspect {
    ATTRIBUTES,
    KIND,
    PRICE,
    TEXT,
    BUMP
  }

  private final Dataset dataset;
  private final Zipf sellerRanks;

  public ListingGenerator(Dataset dataset) {
    this.dataset = dataset;
    this.sellerRanks = new Zipf(dataset.getSellerCount(), 0.6);
  }

  public Dataset getDataset() {
    return dataset;
  }

  /** Returns the kind of the write that produces {@code revision}. */
  public OperationKind getWriteKind(int index, int id, int revision) {
    if (revision == 0) {
      return OperationKind.CREATE;
    }
    // Ends of a listing alternate with creates, so the parity of the preceding run decides.
    int precedingEndCount = 0;
    while (revision - precedingEndCount > 1
        && drawWriteKind(index, id, revision - precedingEndCount - 1).endsListing()) {
      precedingEndCount++;
    }
    return precedingEndCount % 2 == 1 ? OperationKind.CREATE : drawWriteKind(index, id, revision);
  }

  /** Returns whether a document exists at {@code revision}. */
  public boolean isPresent(int index, int id, int revision) {
    return revision != NO_REVISION && getWriteKind(index, id, revision) != OperationKind.DELETE;
  }

  /** Returns the bump time, in epoch seconds, with which the load phase writes a listing. */
  public int getLoadedBumpSecond(int index, int id) {
    return LOADED_UNTIL_SECOND
        - Math.floorMod(hashListing(index, id, NO_REVISION, Aspect.BUMP), LOADED_PERIOD_SECONDS);
  }

  /** Returns a listing as the load phase writes it. */
  public Listing generateLoadedListing(int index, int id) {
    return generateListing(index, id, 0, getLoadedBumpSecond(index, id));
  }

  /** Returns the content of a listing after every write up to {@code revision}. */
  public Listing generateListing(int index, int id, int revision, int bumpSecond) {
    int priceRevision = NO_REVISION;
    int textRevision = NO_REVISION;
    int bumpRevision = NO_REVISION;
    for (int earlier = revision;
        priceRevision < 0 || textRevision < 0 || bumpRevision < 0;
        earlier--) {
      OperationKind kind = getWriteKind(index, id, earlier);
      boolean isCreate = kind == OperationKind.CREATE;
      if (priceRevision < 0 && (isCreate || kind == OperationKind.PRICE)) {
        priceRevision = earlier;
      }
      if (textRevision < 0 && (isCreate || kind == OperationKind.TEXT_EDIT)) {
        textRevision = earlier;
      }
      if (bumpRevision < 0 && (isCreate || kind == OperationKind.BUMP)) {
        bumpRevision = earlier;
      }
    }
    SplittableRandom attributes =
        new SplittableRandom(hashListing(index, id, 0, Aspect.ATTRIBUTES));
    Category category = Catalog.sampleCategory(attributes);
    City city = Catalog.sampleCity(attributes);
    double basePrice = category.medianPrice() * StrictMath.exp(3 * sampleTriangular(attributes));
    int pricePercent = 80 + Math.floorMod(hashListing(index, id, priceRevision, Aspect.PRICE), 41);
    SplittableRandom text = new SplittableRandom(hashListing(index, id, textRevision, Aspect.TEXT));
    return new Listing(
        id,
        revision,
        category.sampleNoun(attributes)
            + " "
            + Vocabulary.generateKeywords(text.nextInt(3, 7), text),
        Vocabulary.generateText(text.nextInt(15, 46), text),
        category.name(),
        attributes.nextInt(4) == 0 ? "baru" : "bekas",
        city.name(),
        city.province(),
        scatterCoordinate(city.latitude(), attributes),
        scatterCoordinate(city.longitude(), attributes),
        sampleSeller(attributes),
        Math.round(basePrice * pricePercent / 100_000) * 1000,
        getWriteKind(index, id, revision) == OperationKind.SOLD ? Listing.SOLD : Listing.ACTIVE,
        bumpSecond * 1000L
            + Math.floorMod(hashListing(index, id, bumpRevision, Aspect.BUMP), 1000));
  }

  String sampleSeller(SplittableRandom random) {
    return "penjual-" + sellerRanks.sampleRank(random);
  }

  /** Returns a coordinate within 0.2 degrees of {@code center}, with five decimals. */
  static double scatterCoordinate(double center, SplittableRandom random) {
    return Math.round((center + 0.2 * sampleTriangular(random)) * 1e5) / 1e5;
  }

  /** Combines a hash with a value by the SplitMix64 finalizer. */
  static long mixHash(long hash, long value) {
    long mixed = hash + (value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  private OperationKind drawWriteKind(int index, int id, int revision) {
    int percentile = Math.floorMod(hashListing(index, id, revision, Aspect.KIND), 100);
    if (percentile < 70) {
      return percentile < 38 ? OperationKind.PRICE : OperationKind.BUMP;
    }
    if (percentile < 85) {
      return OperationKind.TEXT_EDIT;
    }
    return percentile < 95 ? OperationKind.SOLD : OperationKind.DELETE;
  }

  /** Samples the triangular distribution on (-1, 1). */
  private static double sampleTriangular(SplittableRandom random) {
    return random.nextDouble() + random.nextDouble() - 1;
  }

  private long hashListing(int index, int id, int revision, Aspect aspect) {
    return mixHash(
        mixHash(dataset.seed(), ((long) index << 32) + id), revision * 8L + aspect.ordinal());
  }
}
