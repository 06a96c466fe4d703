package wulan.bench.check;

import static wulan.bench.workload.ListingGenerator.NO_REVISION;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import wulan.bench.workload.Listing;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Write;

/**
 * The acknowledged writes to one generator's listings in one index, in 16 bytes a listing.
 * Thread-safe.
 *
 * <p>A listing has at most one <i>pending</i> write. A write with an unknown outcome stays pending,
 * because the server may apply it at any time, so its listing is not written again.
 */
public final class IndexModel {

  private record Acknowledgement(int slot, int revision, int timeMillis) {}

  private final ListingGenerator generator;
  private final Partition partition;
  private final int index;
  private final BitSet pendingSlots = new BitSet();

  /** Acknowledgements younger than the visibility bound, oldest first. */
  private final ArrayDeque<Acknowledgement> recentAcknowledgements = new ArrayDeque<>();

  private int visibilityBoundMillis;
  private int slotCount;
  private int[] acknowledgedRevisions = {};
  private int[] bumpSeconds = {};

  /** The latest revision acknowledged more than the visibility bound ago, and when it was. */
  private int[] settledRevisions = {};

  private int[] settledTimesMillis = {};

  /** Creates the model of an index directly after the load phase. */
  public IndexModel(
      ListingGenerator generator, Partition partition, int index, int visibilityBoundMillis) {
    this.generator = generator;
    this.partition = partition;
    this.index = index;
    this.visibilityBoundMillis = visibilityBoundMillis;
    resizeSlots(partition.getLoadedCount());
    for (int slot = 0; slot < slotCount; slot++) {
      bumpSeconds[slot] = generator.getLoadedBumpSecond(index, partition.getId(slot));
    }
  }

  synchronized void setVisibilityBoundMillis(int boundMillis) {
    visibilityBoundMillis = boundMillis;
  }

  public synchronized int getSlotCount() {
    return slotCount;
  }

  /** Starts the create of a listing with a new ID. */
  public synchronized Write beginCreate(int nowSecond) {
    int slot = slotCount;
    resizeSlots(slot + 1);
    acknowledgedRevisions[slot] = NO_REVISION;
    return beginWrite(slot, nowSecond);
  }

  /**
   * Starts the next write of the first listing at or after {@code preferredSlot} that has none
   * pending, wrapping around at the last slot. Creates a listing if every listing has one pending.
   */
  public synchronized Write beginEdit(int preferredSlot, int nowSecond) {
    int slot = pendingSlots.nextClearBit(preferredSlot);
    if (slot >= slotCount) {
      slot = pendingSlots.nextClearBit(0);
    }
    return slot < slotCount ? beginWrite(slot, nowSecond) : beginCreate(nowSecond);
  }

  /** Starts the next write of a listing if that is a sale or a delete, and none is pending. */
  public synchronized @Nullable Write beginExpiry(int slot, int nowSecond) {
    OperationKind kind =
        generator.getWriteKind(index, partition.getId(slot), acknowledgedRevisions[slot] + 1);
    return kind.endsListing() && !pendingSlots.get(slot) ? beginWrite(slot, nowSecond) : null;
  }

  /** Records that the pending write that produces {@code listing} is durable. */
  public synchronized void acknowledgeWrite(Listing listing, int nowMillis) {
    int slot = partition.findSlot(listing.id());
    pendingSlots.clear(slot);
    acknowledgedRevisions[slot] = listing.revision();
    bumpSeconds[slot] = listing.getBumpSecond();
    recentAcknowledgements.addLast(new Acknowledgement(slot, listing.revision(), nowMillis));
    settleAcknowledgements(nowMillis);
  }

  /** Records that the pending write of a listing was certainly not applied. */
  public synchronized void cancelWrite(int id) {
    pendingSlots.clear(partition.findSlot(id));
  }

  public synchronized int getAcknowledgedRevision(int slot) {
    return slot < slotCount ? acknowledgedRevisions[slot] : NO_REVISION;
  }

  /** Returns the highest revision that the server may hold. */
  public synchronized int getIssuedRevision(int slot) {
    return getAcknowledgedRevision(slot) + (pendingSlots.get(slot) ? 1 : 0);
  }

  /** Returns whether the listing may be absent at {@code minimumRevision} or a later revision. */
  public synchronized boolean mayBeAbsent(int slot, int minimumRevision) {
    for (int revision = minimumRevision; revision <= getIssuedRevision(slot); revision++) {
      if (!generator.isPresent(index, partition.getId(slot), revision)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the bump time of a revision if the model retains it, otherwise {@code fallback}. */
  synchronized int getBumpSecond(int slot, int revision, int fallback) {
    return getAcknowledgedRevision(slot) == revision ? bumpSeconds[slot] : fallback;
  }

  /** Returns the acknowledged content of a listing, or null if it is absent. */
  @Nullable Listing getAcknowledgedListing(int slot) {
    int id = partition.getId(slot);
    int revision;
    int bumpSecond;
    synchronized (this) { // The listing is generated outside the lock, for parallel scans.
      revision = acknowledgedRevisions[slot];
      bumpSecond = bumpSeconds[slot];
    }
    return generator.isPresent(index, id, revision)
        ? generator.generateListing(index, id, revision, bumpSecond)
        : null;
  }

  /**
   * Returns whether a write after {@code revision} was acknowledged more than the visibility bound
   * before {@code searchStartMillis}.
   */
  synchronized boolean isStale(int slot, int revision, int searchStartMillis) {
    settleAcknowledgements(searchStartMillis);
    return revision < settledRevisions[slot]
        && searchStartMillis - settledTimesMillis[slot] > visibilityBoundMillis;
  }

  synchronized void writeState(DataOutput output) throws IOException {
    output.writeInt(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      output.writeInt(acknowledgedRevisions[slot]);
      output.writeInt(bumpSeconds[slot]);
      output.writeBoolean(pendingSlots.get(slot));
    }
  }

  synchronized void readState(DataInput input) throws IOException {
    resizeSlots(input.readInt());
    for (int slot = 0; slot < slotCount; slot++) {
      acknowledgedRevisions[slot] = input.readInt();
      bumpSeconds[slot] = input.readInt();
      pendingSlots.set(slot, input.readBoolean());
      settledRevisions[slot] = acknowledgedRevisions[slot];
    }
  }

  private Write beginWrite(int slot, int nowSecond) {
    pendingSlots.set(slot);
    int id = partition.getId(slot);
    int revision = acknowledgedRevisions[slot] + 1;
    OperationKind kind = generator.getWriteKind(index, id, revision);
    boolean isBumped = kind == OperationKind.BUMP || kind == OperationKind.CREATE;
    int bumpSecond = isBumped ? nowSecond : bumpSeconds[slot];
    return new Write(index, kind, generator.generateListing(index, id, revision, bumpSecond));
  }

  private void settleAcknowledgements(int nowMillis) {
    while (!recentAcknowledgements.isEmpty()
        && nowMillis - recentAcknowledgements.getFirst().timeMillis() > visibilityBoundMillis) {
      Acknowledgement acknowledgement = recentAcknowledgements.removeFirst();
      settledRevisions[acknowledgement.slot()] = acknowledgement.revision();
      settledTimesMillis[acknowledgement.slot()] = acknowledgement.timeMillis();
    }
  }

  private void resizeSlots(int newSlotCount) {
    slotCount = newSlotCount;
    if (slotCount > acknowledgedRevisions.length) {
      int capacity = slotCount + slotCount / 8;
      acknowledgedRevisions = Arrays.copyOf(acknowledgedRevisions, capacity);
      bumpSeconds = Arrays.copyOf(bumpSeconds, capacity);
      settledRevisions = Arrays.copyOf(settledRevisions, capacity);
      settledTimesMillis = Arrays.copyOf(settledTimesMillis, capacity);
    }
  }
}
