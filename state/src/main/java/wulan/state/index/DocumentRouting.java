package wulan.state.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.commons.codec.digest.MurmurHash3;

/** Assigns documents to shards exactly as OpenSearch does, so that per-shard scores are equal. */
public final class DocumentRouting {
  private static final int LOG2_MAX_SHARD_COUNT = 10;

  private DocumentRouting() {}

  /** Returns the shard of a routing value, which is the document ID by default. */
  public static int computeShardNumber(IndexMetadata index, String routingValue) {
    byte[] utf16 = new byte[routingValue.length() * 2];
    for (int i = 0; i < routingValue.length(); i++) {
      utf16[2 * i] = (byte) routingValue.charAt(i);
      utf16[2 * i + 1] = (byte) (routingValue.charAt(i) >>> 8);
    }
    int routingShardCount = getRoutingShardCount(index);
    return Math.floorMod(MurmurHash3.hash32x86(utf16), routingShardCount)
        / (routingShardCount / index.shardCount());
  }

  /** Returns the index of the {@code slice} whose query matches the document {@code id}. */
  public static int computeSliceIndex(String id, int sliceCount) {
    return Math.floorMod(MurmurHash3.hash32x86(id.getBytes(UTF_8)), sliceCount);
  }

  /** Returns the modulus of the routing hash: by default, the shard count doubled up to 1,024. */
  public static int getRoutingShardCount(IndexMetadata index) {
    int log2ShardCount = Integer.SIZE - Integer.numberOfLeadingZeros(index.shardCount() - 1);
    return index
        .settings()
        .getInt(
            IndexSettings.ROUTING_SHARD_COUNT.key(),
            index.shardCount() << Math.max(1, LOG2_MAX_SHARD_COUNT - log2ShardCount));
  }
}
