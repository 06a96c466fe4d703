package wulan.coordinator.search;

import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.MessageTypes;

/**
 * A job that is sent to many nodes. The coordinator encodes it once, and a data node decodes it in
 * its search pool instead of on its data loop. Thread-safe.
 */
public record SharedJob(EncodedMessage encodedJob) {
  static {
    MessageTypes.registerTypes(SearchJob.class);
  }

  static SharedJob wrapJob(SearchJob job) {
    return new SharedJob(EncodedMessage.encodeMessage(job));
  }

  /** Returns the job, which a receiving node decodes on each call. */
  SearchJob toJob() {
    return encodedJob.decodeMessage(SearchJob.class);
  }
}
