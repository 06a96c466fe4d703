package wulan.api.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Codec;

/**
 * One ranked document.
 *
 * @param shardOrdinal the shard number plus the shard counts of the search's preceding indices
 * @param doc the Lucene doc ID in the snapshot that was searched
 * @param score NaN if scores were not computed
 * @param sortValues one number, string or null (a missing keyword) for each sort key
 * @param collapseKey the number or string of the collapse field, if there is one
 * @param content null until the hit has been fetched
 */
public record Hit(
    int shardOrdinal,
    long seqNo,
    int doc,
    float score,
    List<@Nullable Object> sortValues,
    @Nullable Object collapseKey,
    @Nullable HitContent content) {
  public static final Codec<Hit> CODEC = new HitCodec();

  public Hit withContent(HitContent newContent) {
    return new Hit(shardOrdinal, seqNo, doc, score, sortValues, collapseKey, newContent);
  }

  /** Estimates the heap that the content takes; 0 if it is not fetched. */
  public long estimateContentBytes() {
    return content == null ? 0 : content.estimateBytes();
  }
}
