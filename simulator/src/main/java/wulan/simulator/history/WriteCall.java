package wulan.simulator.history;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Failure;
import wulan.state.index.IndexMetadata;

/** One write item. Its routing value is unique, and so identifies the operation that it causes. */
public final class WriteCall extends ClientCall {
  private final WriteItem item;
  private final @Nullable WriteCall predecessor;
  private @Nullable WriteResult result;
  private Runnable onCompleted = () -> {};

  /** {@code predecessor} is the previous item of the same bulk request with the same document. */
  public WriteCall(
      IndexMetadata index, long startTick, WriteItem item, @Nullable WriteCall predecessor) {
    super(index, startTick);
    this.item = item;
    this.predecessor = predecessor;
  }

  public WriteItem getItem() {
    return item;
  }

  public String getToken() {
    return requireNonNull(item.routing());
  }

  public @Nullable WriteCall getPredecessor() {
    return predecessor;
  }

  /** Returns null while the outcome is unknown. */
  public @Nullable WriteResult getResult() {
    return result;
  }

  public void completeCall(long tick, WriteResult newResult) {
    if (!(newResult instanceof WriteResult.Failed(Failure failure)
        && failure.type().equals(ShardFailures.UNKNOWN_OUTCOME))) {
      result = newResult;
      setEndTick(tick);
    }
    onCompleted.run();
  }

  /** Runs {@code action} at the instant at which the client receives the result. */
  public void runOnCompletion(Runnable action) {
    onCompleted = action;
  }

  @Override
  public String toString() {
    return "write %s (%s of %s/%s, %s, ticks %d to %d, %s)"
        .formatted(
            getToken(),
            item.action().getClass().getSimpleName(),
            getIndex().name(),
            item.id(),
            item.condition(),
            getStartTick(),
            getEndTick(),
            result);
  }
}
