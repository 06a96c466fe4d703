package wulan.jobs;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.RunningSearch;
import wulan.coordinator.search.SearchCoordinator;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.state.node.NodeInfo;

/** Lists and cancels the searches that any node coordinates. Data loop only. */
public final class SearchTaskService {
  private static final long CALL_TIMEOUT_NANOS = Nanos.ofSeconds(3);

  /** Asks a node for its searches, or to cancel the one with {@code cancelledId}. */
  @TypeId(7366)
  record SelectSearches(@Nullable Long cancelledId) implements Request<SearchList> {}

  @TypeId(7367)
  record SearchList(List<RunningSearch> searches) implements Message {}

  /** The searches of the nodes that answered, and the failures of the others. */
  public record Listing(Map<NodeId, List<RunningSearch>> searches, Map<NodeId, Failure> failures) {}

  private final Rpc rpc;

  public SearchTaskService(NodeRuntime runtime, SearchCoordinator searches) {
    rpc = runtime.getLane(Lane.Kind.DATA).rpc();
    rpc.registerHandler(
        SelectSearches.class,
        (_, request, reply) -> {
          Callback<List<RunningSearch>> done =
              reply.onResult(list -> reply.onSuccess(new SearchList(list)));
          Long cancelledId = request.cancelledId();
          if (cancelledId == null) {
            searches.listSearches(done);
          } else {
            searches.cancelSearch(cancelledId, done);
          }
        });
  }

  public void listSearches(List<NodeInfo> nodes, Consumer<Listing> onListing) {
    Listing listing = new Listing(new TreeMap<>(), new TreeMap<>());
    Runnable completeIfDone =
        () -> {
          if (listing.searches.size() + listing.failures.size() == nodes.size()) {
            onListing.accept(listing);
          }
        };
    completeIfDone.run();
    for (NodeInfo node : nodes) {
      rpc.callNode(
          node.getAddress(),
          new SelectSearches(null),
          CALL_TIMEOUT_NANOS,
          Callback.createCallback(
              list -> {
                listing.searches.put(node.getId(), list.searches());
                completeIfDone.run();
              },
              failure -> {
                listing.failures.put(node.getId(), failure.getFailure());
                completeIfDone.run();
              }));
    }
  }

  /** Has no effect on a search that has ended. */
  public void cancelSearch(NodeInfo node, long id, Callback<Unit> callback) {
    rpc.callNode(
        node.getAddress(),
        new SelectSearches(id),
        CALL_TIMEOUT_NANOS,
        callback.onResult(_ -> callback.onSuccess(Unit.INSTANCE)));
  }
}
