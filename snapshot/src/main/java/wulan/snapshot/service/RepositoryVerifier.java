package wulan.snapshot.service;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositoryRoot;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.node.NodeInfo;

/**
 * Tests that every online node reaches the same repository, that its storage honours conditional
 * writes, without which two writers could delete each other's blobs, and that it executes
 * deletions. Data loop only.
 */
public final class RepositoryVerifier {
  private static final int WRITER_COUNT = 4;

  /** A contended write can take a second, and clients time out after ten. */
  private static final int ROUND_COUNT = 4;

  /** A root can change between the reads of two nodes, but hardly in each of these rounds. */
  private static final int MAX_COMPARISON_COUNT = 8;

  private static final long NODE_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** Asks a node to read the register {@code name}, if it is not null, and the root. */
  @TypeId(28810)
  public record VerifyRequest(RepositoryDefinition definition, @Nullable String registerName)
      implements Request<Unit> {}

  /** Asks a node which root it reads. */
  @TypeId(28814)
  @Since(3)
  public record RootRequest(RepositoryDefinition definition) implements Request<RootSummary> {}

  /** Identifies the content of a root. */
  @TypeId(28815)
  @Since(3)
  public record RootSummary(long generation, List<Long> runIds) implements Message {}

  private final Lane lane;
  private final RepositoryClient client;

  public RepositoryVerifier(Lane lane, RepositoryClient client) {
    this.lane = lane;
    this.client = client;
    lane.rpc()
        .registerHandler(
            VerifyRequest.class,
            (_, request, reply) ->
                client.runAction(
                    request.definition,
                    repository -> verifyAccess(repository, request.registerName),
                    reply));
    lane.rpc()
        .registerHandler(
            RootRequest.class,
            (_, request, reply) ->
                client.runTask(
                    request.definition,
                    repository -> {
                      RepositoryRoot root = repository.findRoot();
                      return root == null
                          ? new RootSummary(0, List.of())
                          : new RootSummary(
                              root.generation(),
                              root.entries().stream().map(SnapshotEntry::runId).toList());
                    },
                    reply));
  }

  /**
   * Calls back with the verified nodes. A read-only repository is only read, and its root compared.
   */
  public void verifyRepository(
      ClusterState state, RepositoryDefinition definition, Callback<List<NodeInfo>> callback) {
    List<NodeInfo> nodes = state.nodes().values().stream().filter(NodeInfo::online).toList();
    if (definition.isReadOnly()) {
      compareRoots(nodes, definition, 1, callback);
      return;
    }
    String name = "test-" + Ids.formatId(Ids.generateId(lane.scheduler().getRandom()));
    RepositoryClient.Action deleteRegister = repository -> verifyDeletion(repository.store(), name);
    Callback<List<NodeInfo>> end =
        Callback.createCallback(
            verified ->
                client.runAction(
                    definition,
                    deleteRegister,
                    callback.onResult(_ -> callback.onSuccess(verified))),
            failure ->
                client.runAction(
                    definition,
                    deleteRegister,
                    Callback.createCallback(
                        _ -> callback.onFailure(failure), _ -> callback.onFailure(failure))));
    raceWriters(
        definition,
        name,
        0,
        null,
        end.onResult(_ -> verifyNodes(nodes, new VerifyRequest(definition, name), end)));
  }

  /** In each round, the writers expect the same tag, so at most one of them may succeed. */
  private void raceWriters(
      RepositoryDefinition definition,
      String name,
      int round,
      @Nullable String tag,
      Callback<Unit> callback) {
    AtomicInteger successCount = new AtomicInteger();
    List<RepositoryClient.Action> writers =
        IntStream.range(0, WRITER_COUNT)
            .<RepositoryClient.Action>mapToObj(
                writer ->
                    repository -> {
                      if (repository
                          .store()
                          .replaceRegister(name, tag, new byte[] {(byte) round, (byte) writer})) {
                        successCount.incrementAndGet();
                      }
                    })
            .toList();
    RepositoryClient.Task<String> readTag =
        repository -> {
          BlobStore.Register register = repository.store().readRegister(name);
          if (successCount.get() > 1 || register == null || register.bytes()[0] != round) {
            throw new IOException(
                "the storage does not honour conditional writes: %d of %d concurrent ones with the same condition succeeded"
                    .formatted(successCount.get(), WRITER_COUNT));
          }
          return register.tag();
        };
    Callback<String> nextRound =
        callback.onResult(
            newTag -> {
              if (round + 1 < ROUND_COUNT) {
                raceWriters(definition, name, round + 1, newTag, callback);
              } else {
                callback.onSuccess(Unit.INSTANCE);
              }
            });
    client.runActions(
        definition,
        writers,
        WRITER_COUNT,
        callback.onResult(_ -> client.runTask(definition, readTag, nextRound)));
  }

  private void compareRoots(
      List<NodeInfo> nodes,
      RepositoryDefinition definition,
      int round,
      Callback<List<NodeInfo>> callback) {
    callNodes(
        nodes,
        new RootRequest(definition),
        callback.onResult(
            roots -> {
              RootSummary latest =
                  Collections.max(
                      roots.values(), Comparator.comparingLong(RootSummary::generation));
              SortedMap<String, String> failures = new TreeMap<>();
              roots.forEach(
                  (node, root) -> {
                    if (!root.equals(latest)) {
                      failures.put(
                          node.name(),
                          "this node reads %d snapshots in generation %d of the root, and another node %d in generation %d; the location must be shared by all nodes"
                              .formatted(
                                  root.runIds.size(),
                                  root.generation,
                                  latest.runIds.size(),
                                  latest.generation));
                    }
                  });
              if (failures.isEmpty()) {
                callback.onSuccess(nodes);
              } else if (round < MAX_COMPARISON_COUNT) {
                compareRoots(nodes, definition, round + 1, callback);
              } else {
                callback.onFailure(createFailure(nodes, failures));
              }
            }));
  }

  private void verifyNodes(
      List<NodeInfo> nodes, VerifyRequest request, Callback<List<NodeInfo>> callback) {
    callNodes(nodes, request, callback.onResult(_ -> callback.onSuccess(nodes)));
  }

  /** Calls back with the response of each node, or fails if one has failed. */
  private <R extends Message> void callNodes(
      List<NodeInfo> nodes, Request<R> request, Callback<Map<NodeInfo, R>> callback) {
    SortedMap<String, String> failures = new TreeMap<>();
    Map<NodeInfo, R> responses = new LinkedHashMap<>();
    Set<NodeId> pendingNodes =
        nodes.stream().map(NodeInfo::getId).collect(Collectors.toCollection(HashSet::new));
    for (NodeInfo node : nodes) {
      Runnable endNode =
          () -> {
            pendingNodes.remove(node.getId());
            if (pendingNodes.isEmpty() && failures.isEmpty()) {
              callback.onSuccess(responses);
            } else if (pendingNodes.isEmpty()) {
              callback.onFailure(createFailure(nodes, failures));
            }
          };
      lane.rpc()
          .callNode(
              node.getAddress(),
              request,
              NODE_TIMEOUT_NANOS,
              Callback.<R>createCallback(
                  response -> {
                    responses.put(node, response);
                    endNode.run();
                  },
                  failure -> {
                    failures.put(node.name(), failure.getFailure().reason());
                    endNode.run();
                  }));
    }
  }

  /** {@code failures} has the reason of each failed node by its name. */
  private static WulanException createFailure(
      List<NodeInfo> nodes, SortedMap<String, String> failures) {
    return new WulanException(
        500,
        "repository_verification_exception",
        "%d of %d nodes cannot use the repository; node [%s]: %s"
            .formatted(
                failures.size(),
                nodes.size(),
                failures.firstKey(),
                failures.firstEntry().getValue()));
  }

  private static void verifyAccess(Repository repository, @Nullable String registerName)
      throws IOException {
    repository.findRoot();
    if (registerName != null && repository.store().readRegister(registerName) == null) {
      throw new IOException(
          "this node does not see what another has written; the location must be shared by all nodes");
    }
  }

  private static void verifyDeletion(BlobStore store, String registerName) throws IOException {
    String reason =
        "the storage does not delete ["
            + registerName
            + "], so deleted snapshots would keep their space";
    try {
      store.deleteRegister(registerName);
    } catch (IOException exception) {
      throw new IOException(
          reason + ": " + RepositoryClient.describeException(exception), exception);
    }
    if (store.readRegister(registerName) != null) {
      throw new IOException(reason);
    }
  }
}
