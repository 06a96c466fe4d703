package wulan.replication.recovery;

import wulan.replication.log.ShardLog;

/**
 * The bytes of one recovery by operations that bypass the throttle: two for each byte that has been
 * written to the shard since this object was created. So the copy gains on the primary at least at
 * the write rate, however low the throttle is. Data loop only.
 */
final class WriteCredit {
  private static final int CREDIT_PER_WRITTEN_BYTE = 2;

  private final ShardLog log;

  /** The log's appended bytes whose credit has been used. */
  private long creditedLogBytes;

  WriteCredit(ShardLog log) {
    this.log = log;
    this.creditedLogBytes = log.getAppendedBytes();
  }

  /** Uses the available credit for a batch of {@code bytes}, and returns the rest. */
  int computeThrottledBytes(long bytes) {
    long creditBytes =
        Math.min(bytes, CREDIT_PER_WRITTEN_BYTE * (log.getAppendedBytes() - creditedLogBytes));
    creditedLogBytes += creditBytes / CREDIT_PER_WRITTEN_BYTE;
    return Math.toIntExact(bytes - creditBytes);
  }
}
