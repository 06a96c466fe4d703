package wulan.coordinator.search.protocol;

import wulan.coordinator.search.admission.SearchShape;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.Since;

/**
 * A job that is sent to many nodes. The coordinator encodes it once, and a data node decodes it in
 * its search pool instead of on its data loop. Thread-safe.
 *
 * @param shapeHash see {@link SearchShape}
 */
public record EncodedShardRequest(
    EncodedMessage encodedJob, @Since(value = 2, droppable = true) int shapeHash) {
  static {
    MessageTypes.registerTypes(ShardSearchRequest.class);
  }

  public static EncodedShardRequest wrapJob(ShardSearchRequest job) {
    return new EncodedShardRequest(
        EncodedMessage.encodeMessage(job), SearchShape.computeHash(job.body()));
  }

  /** Returns the job, which a receiving node decodes on each call. */
  public ShardSearchRequest toJob() {
    return encodedJob.decodeMessage(ShardSearchRequest.class);
  }
}
