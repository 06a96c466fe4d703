package wulan.api.page;

import wulan.api.search.Hit;

/** Identifies a document among the hits of one reader of each shard. */
public record DocumentKey(int shardOrdinal, long seqNo) {
  public DocumentKey(Hit hit) {
    this(hit.shardOrdinal(), hit.seqNo());
  }
}
