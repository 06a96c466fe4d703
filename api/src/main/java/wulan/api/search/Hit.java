package wulan.api.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Codec;

/**
 * One ranked document.
 *
 * @param shardOrdinal the shard number plus the shard counts of the search's preceding indices
 * @param doc the Lucene doc ID in the snapshot that was searched, or {@link #UNRESOLVED_DOC}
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

  /** The {@code doc} of a top-level document that its fetch finds by {@code seqNo}. */
  public static final int UNRESOLVED_DOC = Integer.MAX_VALUE;

  public Hit withDoc(int newDoc) {
    return new Hit(shardOrdinal, seqNo, newDoc, score, sortValues, collapseKey, content);
  }

  public Hit withContent(HitContent newContent) {
    return new Hit(shardOrdinal, seqNo, doc, score, sortValues, collapseKey, newContent);
  }

  public Hit withScore(float newScore) {
    return new Hit(shardOrdinal, seqNo, doc, newScore, sortValues, collapseKey, content);
  }

  public Hit withSortValues(List<@Nullable Object> newValues) {
    return new Hit(shardOrdinal, seqNo, doc, score, newValues, collapseKey, content);
  }

  /** Estimates the heap that the content, if it is fetched, and the keywords of the hit take. */
  public long estimateContentBytes() {
    long byteCount = collapseKey instanceof String key ? key.length() : 0;
    for (int i = 0; i < sortValues.size(); i++) {
      byteCount += sortValues.get(i) instanceof String value ? value.length() : 0;
    }
    return content == null ? byteCount : byteCount + content.estimateBytes();
  }
}
