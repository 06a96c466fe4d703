package wulan.coordinator.search.scatter;

import java.util.List;
import wulan.coordinator.search.protocol.SearchMessages.ContextOpened;
import wulan.coordinator.search.protocol.SearchMessages.QueryResult;
import wulan.coordinator.search.protocol.SearchMessages.ShardsOperation;
import wulan.coordinator.search.protocol.SearchMessages.ShardsResult;
import wulan.coordinator.search.protocol.SearchMessages.SmallQueryResult;
import wulan.coordinator.search.protocol.SearchMessages.StatisticsResult;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.memory.ResponseBudget;

/** The {@code result} of {@code operation} on one node, reduced over {@code shards}. */
public record NodePart(
    SearchPeer peer,
    List<SearchTargets.Shard> shards,
    ShardsOperation operation,
    ShardsResult result) {
  /** Returns the bytes that the part holds in the {@link ResponseBudget} of its round. */
  public long estimateBytes() {
    return switch (result) {
      case QueryResult query -> query.resultBytes();
      case SmallQueryResult query -> query.resultBytes();
      case StatisticsResult _, ContextOpened _ -> 0;
    };
  }
}
