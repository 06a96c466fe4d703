package wulan.coordinator.document;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Failure;

/**
 * Divides the items of one request into rounds, from the request alone. Items with one ID can be
 * one document under any names and routing values, because aliases and shard counts can change.
 *
 * <p>Invariants, for the items of one ID: those in a round have the same name and routing value, so
 * one primary executes them in order; every earlier item has its final outcome before the round;
 * and no item is in a round once an earlier one has a retryable outcome.
 */
final class ItemOrder {
  private static final int NO_ITEM = -1;

  private static final WriteResult PREDECESSOR_FAILED =
      new WriteResult.Failed(
          new Failure(
              503,
              ShardFailures.NOT_PRIMARY,
              "an earlier item with this ID has a retryable status, so this item was not executed; send both again in order"));

  private final List<DocumentWrite> writes;
  private final @Nullable WriteOutcome[] outcomes;

  /** For each item, the index of the next item with its ID, or {@link #NO_ITEM}. */
  private final int[] successorIndices;

  /** For each ID with an item that lacks an outcome, the index of one at or before that item. */
  private List<Integer> headIndices;

  ItemOrder(List<DocumentWrite> writes) {
    this.writes = writes;
    outcomes = new WriteOutcome[writes.size()];
    successorIndices = new int[writes.size()];
    headIndices = new ArrayList<>(writes.size());
    Map<String, Integer> lastIndicesById = HashMap.newHashMap(writes.size());
    for (int i = 0; i < successorIndices.length; i++) {
      successorIndices[i] = NO_ITEM;
      String id = writes.get(i).id();
      Integer previousIndex = id == null ? null : lastIndicesById.put(id, i);
      if (previousIndex == null) {
        headIndices.add(i);
      } else {
        successorIndices[previousIndex] = i;
      }
    }
  }

  /**
   * Returns the ascending indices of the items to execute next; none once all have outcomes. An
   * item of the previous round without a recorded outcome is returned again.
   */
  List<Integer> takeRound() {
    List<Integer> remainingHeads = new ArrayList<>();
    List<Integer> round = new ArrayList<>();
    for (int previousHead : headIndices) {
      int head = advanceHead(previousHead);
      if (head != NO_ITEM) {
        remainingHeads.add(head);
        for (int i = head; i != NO_ITEM && hasSameAddress(head, i); i = successorIndices[i]) {
          if (outcomes[i] == null) {
            round.add(i);
          } else if (hasRetryableOutcome(i)) {
            break;
          }
        }
      }
    }
    headIndices = remainingHeads;
    round.sort(null);
    return round;
  }

  void recordOutcome(int itemIndex, WriteOutcome outcome) {
    outcomes[itemIndex] = outcome;
  }

  /** Requires that {@link #takeRound} has returned no item. */
  @SuppressWarnings("NullAway") // List.of checks each element.
  List<WriteOutcome> listOutcomes() {
    return List.of(outcomes);
  }

  /**
   * Returns the first item of the ID without an outcome, from {@code head} on. If a retryable
   * outcome precedes it, fails all such items and returns {@link #NO_ITEM}.
   */
  private int advanceHead(int head) {
    boolean followsRetryable = false;
    for (int i = head; i != NO_ITEM; i = successorIndices[i]) {
      if (outcomes[i] != null) {
        followsRetryable |= hasRetryableOutcome(i);
      } else if (followsRetryable) {
        DocumentWrite write = writes.get(i);
        outcomes[i] = new WriteOutcome(write.index(), write.id(), PREDECESSOR_FAILED);
      } else {
        return i;
      }
    }
    return NO_ITEM;
  }

  private boolean hasRetryableOutcome(int itemIndex) {
    return requireNonNull(outcomes[itemIndex]).result()
            instanceof WriteResult.Failed(Failure failure)
        && failure.isRetryable();
  }

  private boolean hasSameAddress(int firstIndex, int secondIndex) {
    DocumentWrite first = writes.get(firstIndex);
    DocumentWrite second = writes.get(secondIndex);
    return first.index().equals(second.index())
        && Objects.equals(first.routing(), second.routing());
  }
}
