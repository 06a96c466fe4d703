package wulan.state.admin;

import java.util.Map;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/** The shard searches that one data node ran for each index since its previous report. */
@TypeId(215)
public record SearchLoadReport(Map<IndexUuid, Work> workByIndex) implements Request<Unit> {
  public static final long INTERVAL_NANOS = Nanos.ofSeconds(5);

  /** A number of shard searches, and the documents in the searched shards, summed over them. */
  public record Work(long searchCount, long documentCount) {
    public Work addWork(Work other) {
      return new Work(searchCount + other.searchCount, documentCount + other.documentCount);
    }
  }
}
