package wulan.replication.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.Failure;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * One outcome for each shard of a {@link GetRequest}, in the same order.
 *
 * @param queueNanos the longest time that one of the lookups has waited for a thread
 */
@TypeId(615)
public record GetResponse(List<Outcome> shards, @Since(value = 4, droppable = true) long queueNanos)
    implements Message {
  /** The result of one shard. */
  public sealed interface Outcome {}

  /** One element for each ID, in order; null if the document is missing or deleted. */
  @TypeId(1)
  public record Completed(List<@Nullable StoredDocument> documents) implements Outcome {}

  /** Retry if the type is {@link ShardFailures#NOT_PRIMARY}; any other failure is final. */
  @TypeId(2)
  public record Failed(Failure failure) implements Outcome {}
}
