package wulan.master.protocol;

import wulan.runtime.Message;
import wulan.runtime.Request;

/**
 * Asks any master for a chunk of its encoded committed state, on the state lane.
 *
 * @param version the snapshot being fetched, or 0 to start one of at least {@code minVersion}
 */
public record FetchSnapshot(long clusterUuid, long minVersion, long version, int offset)
    implements Request<FetchSnapshot.Chunk> {
  /** The bytes from the requested offset on. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Chunk(long version, int totalBytes, byte[] bytes) implements Message {}
}
