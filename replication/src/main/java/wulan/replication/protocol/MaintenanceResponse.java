package wulan.replication.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/** One outcome for each shard of a {@link MaintenanceRequest}, in the same order. */
@TypeId(617)
public record MaintenanceResponse(List<Outcome> shards) implements Message {
  /**
   * The result of one shard.
   *
   * @param successfulCopyCount how many copies did the action; 0 after a failure
   * @param failure retry a refresh if the type is {@link ShardFailures#NOT_PRIMARY}
   */
  public record Outcome(int successfulCopyCount, @Nullable Failure failure) {}
}
