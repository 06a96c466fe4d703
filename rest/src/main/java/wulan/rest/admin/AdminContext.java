package wulan.rest.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import wulan.coordinator.cluster.ClusterStats;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Units;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;

/**
 * What the administrative handlers use of their node. Methods that take a request parse it.
 *
 * @param hasReturningShard whether a copy is searched slowly until it returns to its shared index
 * @param isStarved whether this node has lately been much shorter of CPU time than the others
 */
public record AdminContext(
    NodeRuntime runtime,
    ClusterView clusterView,
    MasterClient masterClient,
    Supplier<ClusterStats> clusterStats,
    BooleanSupplier hasReturningShard,
    BooleanSupplier isStarved) {

  private static final long DEFAULT_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  private static final long MASTER_POLL_NANOS = Nanos.ofMillis(25);

  /** A longer wait checks at this interval whether its client is still connected. */
  private static final long CANCELLATION_CHECK_NANOS = Nanos.ofSeconds(60);

  /** The part of a request that runs on the data loop once a cluster state is available. */
  @FunctionalInterface
  public interface StateAction {
    void executeAction(ClusterState state, Callback<RestResponse> callback);
  }

  /** Returns a callback that runs {@code nextStep} and sends any exception to {@code callback}. */
  public static <T> Callback<T> continueWith(
      Callback<RestResponse> callback, Consumer<T> nextStep) {
    return callback.onResult(
        result -> {
          try {
            nextStep.accept(result);
          } catch (RuntimeException | StackOverflowError exception) {
            callback.onFailure(WulanException.convertException(exception));
          }
        });
  }

  /** Runs {@code wait}, which fails only at its timeout, and gives up if the client disconnects. */
  public static void awaitUnlessCancelled(
      RestRequest request,
      long timeoutNanos,
      BiConsumer<Long, Callback<ClusterState>> wait,
      Callback<ClusterState> callback) {
    wait.accept(
        Math.min(timeoutNanos, CANCELLATION_CHECK_NANOS),
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              if (timeoutNanos <= CANCELLATION_CHECK_NANOS || request.isCancelled()) {
                callback.onFailure(failure);
              } else {
                awaitUnlessCancelled(
                    request, timeoutNanos - CANCELLATION_CHECK_NANOS, wait, callback);
              }
            }));
  }

  public static long parseTimeout(RestRequest request) {
    return parseTimeout(request, "timeout", DEFAULT_TIMEOUT_NANOS);
  }

  public static long parseMasterTimeout(RestRequest request) {
    return parseTimeout(
        request,
        "cluster_manager_timeout",
        parseTimeout(request, "master_timeout", DEFAULT_TIMEOUT_NANOS));
  }

  private static long parseTimeout(RestRequest request, String name, long defaultNanos) {
    long nanos = request.getNanos(name, defaultNanos);
    return nanos < 0 ? Units.MAX_NANOS : nanos;
  }

  /** Answers a committed change. It is not {@code acknowledged} if some node may lack it yet. */
  public static RestResponse createAcknowledgement(boolean acknowledged, ObjectNode otherFields) {
    ObjectNode json = Json.createObject().put("acknowledged", acknowledged);
    return RestResponse.ofJson(200, json.<JsonNode>setAll(otherFields));
  }

  /** Returns a context whose changes need the credential of {@code request} when they execute. */
  public AdminContext bindCredential(RestRequest request) {
    return new AdminContext(
        runtime,
        clusterView,
        masterClient.bindCredential(request.getAuthorizer().findCredentialId()),
        clusterStats,
        hasReturningShard,
        isStarved);
  }

  public Lane getLane() {
    return runtime.getLane(Lane.Kind.DATA);
  }

  public Scheduler getScheduler() {
    return getLane().scheduler();
  }

  public String getClusterName() {
    return clusterStats.get().clusterName();
  }

  /** Returns whether an elected master answers this node's heartbeats. */
  public boolean hasMaster() {
    return clusterStats.get().masterAddress() != null;
  }

  /** Returns whether this node has joined, and has held the state lease in the last few seconds. */
  public boolean hasStateLease() {
    return clusterStats.get().leaseValid();
  }

  /**
   * Calls back once this node has both a master and a state lease, inline if it already does. Fails
   * with a 503 {@code cluster_manager_not_discovered_exception} after {@code timeoutNanos}.
   */
  public void awaitMaster(RestRequest request, long timeoutNanos, Callback<ClusterState> callback) {
    if (hasMaster() && hasStateLease()) {
      clusterView.awaitLease(timeoutNanos, callback);
    } else if (request.isCancelled()) {
      callback.onFailure(RestRequest.createCancellation());
    } else if (timeoutNanos <= 0) {
      callback.onFailure(
          new WulanException(503, "cluster_manager_not_discovered_exception", describeIsolation()));
    } else {
      long deadlineNanos = getScheduler().getNanos() + timeoutNanos;
      getScheduler()
          .scheduleTask(
              Math.min(MASTER_POLL_NANOS, timeoutNanos),
              () -> awaitMaster(request, deadlineNanos - getScheduler().getNanos(), callback));
    }
  }

  /** Says why this node lacks a master or a state lease. */
  public String describeIsolation() {
    ClusterStats stats = clusterStats.get();
    String refusal = stats.refusal();
    if (refusal != null) {
      return refusal;
    } else if (stats.masterAddress() == null && stats.voterWaitReason() != null) {
      return "no master is elected or reachable, and this master cannot vote yet: "
          + stats.voterWaitReason();
    } else if (isConfirmedAsStopped()) {
      return "an operator has confirmed that this process has stopped; restart it unless its node has moved";
    } else if (hasStateLease()) {
      return "no master is elected or reachable; this node still serves its healthy shards";
    }
    return clusterView.getState().version() == 0
        ? "this node has not joined a cluster"
        : "neither a master nor most data nodes confirm this node's cluster state";
  }

  private boolean isConfirmedAsStopped() {
    NodeInfo node = clusterView.getState().findProcess(runtime.getIdentity());
    return node != null && node.cleanShutdown() != null && !node.hasStoppedCleanly();
  }

  /**
   * Returns {@code health}, as red if this node's state can be outdated or is empty. On a master
   * that cannot vote it is at best yellow, so that a rolling restart does not stop the next master.
   */
  public Health qualifyHealth(Health health) {
    ClusterStats stats = clusterStats.get();
    if (!stats.leaseValid() || clusterView.getState().awaitsFinalization()) {
      return health.addHealth(Health.UNAVAILABLE);
    }
    return stats.voterWaitReason() == null ? health : health.addHealth(Health.DEGRADED);
  }

  /**
   * Returns the health of the whole cluster, given that of all its indices. It is red without a
   * master, since no failover is possible, and at best yellow while a master cannot vote or a node
   * is stalled.
   */
  public Health qualifyClusterHealth(ClusterState state, Health health) {
    Health qualified = qualifyHealth(health);
    if (!hasMaster()) {
      return qualified.addHealth(Health.UNAVAILABLE);
    }
    return ClusterWarnings.listMissingVoters(state).isEmpty()
            && ClusterWarnings.listStalledNodes(state).isEmpty()
        ? qualifyByWriteStalls(state, state.indices().values(), qualified)
        : qualified.addHealth(Health.DEGRADED);
  }

  /** Returns {@code health}, as yellow if rebuilt shards of {@code indices} await a fence. */
  public Health qualifyByWriteStalls(
      ClusterState state, Collection<IndexState> indices, Health health) {
    return hasStalledVersion() && findWriteStalls(state, indices).shardCount() > 0
        ? health.addHealth(Health.DEGRADED)
        : health;
  }

  /** Returns whether the master has been unable to acknowledge a version for seconds. */
  public boolean hasStalledVersion() {
    return clusterStats.get().stalledVersion() > 0;
  }

  public WriteStalls findWriteStalls(ClusterState state, Collection<IndexState> indices) {
    return WriteStalls.findStalls(state, indices, clusterStats.get().stalledVersion());
  }

  /** Runs {@code action} under the state lease, or at once with {@code local=true}. */
  public RestHandler.Action prepareAction(RestRequest request, StateAction action) {
    return prepareAction(request, false, action);
  }

  /** As {@link #prepareAction(RestRequest, StateAction)}, and optionally waits for a master too. */
  public RestHandler.Action prepareAction(
      RestRequest request, boolean masterRequired, StateAction action) {
    boolean local = request.getMethod().matches("GET|HEAD") && request.getBoolean("local", false);
    long timeoutNanos = parseMasterTimeout(request);
    return callback -> {
      Callback<ClusterState> start =
          continueWith(callback, state -> action.executeAction(state, callback));
      if (local) {
        action.executeAction(clusterView.getState(), callback);
      } else if (masterRequired) {
        awaitMaster(request, timeoutNanos, start);
      } else {
        awaitUnlessCancelled(request, timeoutNanos, clusterView::awaitLease, start);
      }
    };
  }

  /** Answers with the JSON that {@code render} makes of the current state. */
  public RestHandler.Action prepareRead(
      RestRequest request, Function<ClusterState, JsonNode> render) {
    return prepareAction(
        request,
        (state, callback) -> callback.onSuccess(RestResponse.ofJson(200, render.apply(state))));
  }

  /** Submits the master request that {@code build} returns, and acknowledges it. */
  public RestHandler.Action prepareUpdate(
      RestRequest request, Function<ClusterState, MasterRequest> build) {
    return prepareUpdate(
        request,
        build,
        (acknowledged, callback) ->
            callback.onSuccess(createAcknowledgement(acknowledged, Json.createObject())));
  }

  /** Submits the master request that {@code build} returns, and then runs {@code respond}. */
  public RestHandler.Action prepareUpdate(
      RestRequest request,
      Function<ClusterState, MasterRequest> build,
      BiConsumer<Boolean, Callback<RestResponse>> respond) {
    // Reaching the master and being acknowledged are one step here, which gets the longer timeout.
    long timeoutNanos =
        Math.max(
            parseMasterTimeout(request),
            request.getString("timeout") == null ? 0 : parseTimeout(request));
    return prepareAction(
        request,
        (state, callback) ->
            bindCredential(request)
                .submitUpdate(
                    build.apply(state),
                    timeoutNanos,
                    continueWith(
                        callback, acknowledged -> respond.accept(acknowledged, callback))));
  }

  /** Submits {@code request}, and once it is committed passes on whether it was acknowledged. */
  public void submitUpdate(MasterRequest request, long timeoutNanos, Callback<Boolean> callback) {
    masterClient.submitRequest(
        request,
        MasterClient.Completion.ACKNOWLEDGED,
        timeoutNanos,
        Callback.createCallback(
            _ -> callback.onSuccess(true),
            failure -> {
              if (failure.hasType(MasterClient.NOT_ACKNOWLEDGED)) {
                callback.onSuccess(false);
              } else {
                callback.onFailure(failure);
              }
            }));
  }

  /** Returns a random ID. Data loop only. */
  public long generateId() {
    return Ids.generateId(getScheduler().getRandom());
  }

  /**
   * Sends a request to each of {@code nodes}, and passes on the responses that arrive within {@code
   * timeoutNanos}. Data loop only.
   */
  public <R extends Message> void collectResponses(
      Collection<NodeInfo> nodes,
      Request<R> request,
      long timeoutNanos,
      Callback<Map<NodeId, R>> callback) {
    Map<NodeId, R> responses = new TreeMap<>();
    Set<NodeId> pendingNodes =
        nodes.stream().map(NodeInfo::getId).collect(Collectors.toCollection(HashSet::new));
    if (nodes.isEmpty()) {
      callback.onSuccess(responses);
    }
    for (NodeInfo node : nodes) {
      Runnable completeNode =
          () -> {
            if (pendingNodes.remove(node.getId()) && pendingNodes.isEmpty()) {
              callback.onSuccess(responses);
            }
          };
      getLane()
          .rpc()
          .callNode(
              node.getAddress(),
              request,
              timeoutNanos,
              Callback.createCallback(
                  response -> {
                    responses.put(node.getId(), response);
                    completeNode.run();
                  },
                  _ -> completeNode.run()));
    }
  }
}
