package wulan.master.protocol;

import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/**
 * Asks any master for a chunk of its encoded committed state, on the state lane.
 *
 * @param version the snapshot being fetched, or 0 to start one of at least {@code minVersion}
 */
@TypeId(502)
public record FetchSnapshot(long clusterUuid, long minVersion, long version, int offset)
    implements Request<FetchSnapshot.Chunk> {
  /** The bytes from the requested offset on. */
  @SuppressWarnings("ArrayRecordComponent")
  @TypeId(501)
  public record Chunk(long version, int totalBytes, byte[] bytes) implements Message {}
}
