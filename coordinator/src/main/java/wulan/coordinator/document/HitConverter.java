package wulan.coordinator.document;

import java.util.Map;
import wulan.api.document.DocumentWrite;
import wulan.api.search.Hit;
import wulan.api.write.WriteFilter;
import wulan.coordinator.search.SearchRequest;
import wulan.runtime.Callback;
import wulan.runtime.Unit;

/** Decides what a {@link ScrollWriter} writes. Data loop only. */
@FunctionalInterface
public interface HitConverter {
  /** Returns the write of {@code hit}, or throws what ends the job. */
  DocumentWrite convertHit(Hit hit);

  /** Runs once, before {@code search} starts. A failure ends the job. */
  default void prepareSearch(SearchRequest search, Callback<Unit> callback) {
    callback.onSuccess(Unit.INSTANCE);
  }

  /** Returns the filters that the primaries apply to the writes, by the name of their index. */
  default Map<String, WriteFilter> getFilters() {
    return Map.of();
  }
}
