package wulan.replication.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.StoredDocument;
import wulan.runtime.Failure;
import wulan.runtime.Message;

/** One outcome for each shard of a {@link GetRequest}, in the same order. */
public record GetResponse(List<Outcome> shards) implements Message {
  /** The result of one shard. */
  public sealed interface Outcome {}

  /** One element for each ID, in order; null if the document is missing or deleted. */
  public record Completed(List<@Nullable StoredDocument> documents) implements Outcome {}

  /** Retry if the type is {@link ShardFailures#NOT_PRIMARY}; any other failure is final. */
  public record Failed(Failure failure) implements Outcome {}
}
