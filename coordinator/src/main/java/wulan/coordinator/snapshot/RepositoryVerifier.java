package wulan.coordinator.snapshot;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.repository.BlobStore;
import wulan.coordinator.repository.Repository;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.Request;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;
import wulan.state.NodeInfo;
import wulan.state.backup.RepositoryDefinition;

/**
 * Tests that every online node reaches the same repository, and that its storage honours
 * conditional writes, without which two writers could delete each other's blobs. Data loop only.
 */
public final class RepositoryVerifier {
  private static final int WRITER_COUNT = 4;

  /** A contended write can take a second, and clients time out after ten. */
  private static final int ROUND_COUNT = 4;

  private static final long NODE_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** Asks a node to read the register {@code name}, if it is not null, and the root. */
  @TypeId(28810)
  public record VerifyRequest(RepositoryDefinition definition, @Nullable String registerName)
      implements Request<Unit> {}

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
  }

  /** Calls back with the verified nodes. A read-only repository is only read. */
  public void verifyRepository(
      ClusterState state, RepositoryDefinition definition, Callback<List<NodeInfo>> callback) {
    List<NodeInfo> nodes = state.nodes().values().stream().filter(NodeInfo::online).toList();
    if (definition.isReadOnly()) {
      verifyNodes(nodes, new VerifyRequest(definition, null), callback);
      return;
    }
    String name = "test-" + Ids.formatId(Ids.generateId(lane.scheduler().getRandom()));
    Consumer<Runnable> deleteRegister =
        respond ->
            client.runAction(
                definition,
                repository -> repository.store().deleteRegister(name),
                Callback.createCallback(_ -> respond.run(), _ -> respond.run()));
    Callback<List<NodeInfo>> end =
        Callback.createCallback(
            verified -> deleteRegister.accept(() -> callback.onSuccess(verified)),
            failure -> deleteRegister.accept(() -> callback.onFailure(failure)));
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

  private void verifyNodes(
      List<NodeInfo> nodes, VerifyRequest request, Callback<List<NodeInfo>> callback) {
    SortedMap<String, String> failures = new TreeMap<>();
    Set<NodeId> pendingNodes =
        nodes.stream().map(NodeInfo::getId).collect(Collectors.toCollection(HashSet::new));
    for (NodeInfo node : nodes) {
      Runnable endNode =
          () -> {
            pendingNodes.remove(node.getId());
            if (pendingNodes.isEmpty() && failures.isEmpty()) {
              callback.onSuccess(nodes);
            } else if (pendingNodes.isEmpty()) {
              callback.onFailure(
                  new WulanException(
                      500,
                      "repository_verification_exception",
                      "%d of %d nodes cannot use the repository; node [%s]: %s"
                          .formatted(
                              failures.size(),
                              nodes.size(),
                              failures.firstKey(),
                              failures.firstEntry().getValue())));
            }
          };
      lane.rpc()
          .callNode(
              node.getAddress(),
              request,
              NODE_TIMEOUT_NANOS,
              Callback.createCallback(
                  _ -> endNode.run(),
                  failure -> {
                    failures.put(node.name(), failure.getFailure().reason());
                    endNode.run();
                  }));
    }
  }

  private static void verifyAccess(Repository repository, @Nullable String registerName)
      throws IOException {
    repository.readRoot();
    if (registerName != null && repository.store().readRegister(registerName) == null) {
      throw new IOException(
          "this node does not see what another has written; the location must be shared by all nodes");
    }
  }
}
