package wulan.simulator.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static wulan.simulator.check.Checks.checkCondition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import wulan.engineapi.store.Operation;
import wulan.runtime.ShardId;

/**
 * The operations that the stores of one shard have applied. Stores receive only committed
 * operations, so all of them must see one sequence, which is the order that clients are checked
 * against.
 */
final class ShardHistory {
  private final ShardId shardId;
  private final List<Operation> operations = new ArrayList<>();
  private boolean abandoned;

  ShardHistory(ShardId shardId) {
    this.shardId = shardId;
  }

  static String describeOperation(Operation operation) {
    byte[] source = operation.source();
    return "[term %d, seqNo %d, write %s, id %s, version %d, %s]"
        .formatted(
            operation.primaryTerm(),
            operation.seqNo(),
            operation.routing(),
            operation.id(),
            operation.version(),
            source == null ? "delete" : new String(source, UTF_8));
  }

  List<Operation> getOperations() {
    return operations;
  }

  /**
   * Returns whether data loss was accepted, so that committed operations may be missing at the end.
   */
  boolean isAbandoned() {
    return abandoned;
  }

  void abandonHistory() {
    abandoned = true;
  }

  /** Returns whether {@code operation} extends the history. */
  boolean addOperation(Operation operation) {
    if (abandoned) {
      return false;
    }
    if (operation.seqNo() == operations.size()) {
      checkCondition(
          operations.isEmpty() || operations.getLast().elapsedMillis() <= operation.elapsedMillis(),
          () -> "the clock of shard " + shardId + " falls at " + describeOperation(operation));
      return operations.add(operation);
    }
    Operation known = operations.get((int) operation.seqNo());
    checkCondition(
        known.primaryTerm() == operation.primaryTerm()
            && Objects.equals(known.routing(), operation.routing())
            && known.version() == operation.version()
            && Arrays.equals(known.source(), operation.source()),
        () ->
            "P1: copies of shard "
                + shardId
                + " applied both "
                + describeOperation(known)
                + " and "
                + describeOperation(operation));
    return false;
  }

  /**
   * Returns whether {@code seqNosById} are the live documents after some operation from {@code
   * minSeqNo} on.
   */
  boolean hasSnapshot(Map<String, Long> seqNosById, long minSeqNo) {
    Map<String, Long> live = new HashMap<>();
    for (int count = 0; ; count++) {
      if (count > minSeqNo && live.equals(seqNosById)) {
        return true;
      } else if (count == operations.size()) {
        return false;
      }
      Operation operation = operations.get(count);
      live.compute(operation.id(), (_, _) -> operation.isDelete() ? null : operation.seqNo());
    }
  }
}
