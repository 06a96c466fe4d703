package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ReadOutcome;
import wulan.engineapi.store.StoredDocument;
import wulan.master.service.MasterService;
import wulan.replication.ReplicationOptions;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.fault.MessageKinds;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.Alias;
import wulan.state.settings.Settings;

/**
 * Moves an alias through a sequence of indices under random delays, resets and crashes. Each
 * request writes a new ID through the alias, and some then write it by the name of a later index.
 */
class AliasFaultScenarioTest {
  private static final int INDEX_COUNT = 5;
  private static final String ALIAS = "listings";

  /** {@code outcomes} is empty until the response arrives, which a crash prevents. */
  private record Bulk(String id, List<WriteOutcome> outcomes) {}

  private record DocumentKey(String index, String id) {}

  private final List<Bulk> bulks = new ArrayList<>();

  /** The documents that a former index lacked after the acknowledgement of its alias's move. */
  private final Set<DocumentKey> absentAfterMove = new HashSet<>();

  private CheckedCluster checked;
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("wulan.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void writesApplyOnceInOrderAndNeverInAFormerIndex(long seed) {
    startCluster(seed);
    Cancellable delays = checked.simulation.getNetwork().addDelayRule(this::drawDelayNanos);
    for (int number = 1; number < INDEX_COUNT; number++) {
      for (int step = 0; step < 40; step++) {
        sendBulk(number);
        if (step == 20) {
          moveAlias(number);
        } else if (random.nextInt(60) == 0) {
          checked.cluster.drawElement(checked.cluster.listDataNodes()).getMachine().killProcess();
        }
        checked.simulation.runFor(random.nextLong(Nanos.ofMillis(50)));
      }
      checked.waitUntilGreen(_ -> true);
    }
    delays.cancelTask();
    checked.simulation.runFor(Nanos.ofSeconds(3));
    checked.waitUntilGreen(_ -> true);

    Map<DocumentKey, StoredDocument> documents = new HashMap<>();
    for (int number = 0; number < INDEX_COUNT; number++) {
      readDocuments(formatIndexName(number), bulks, documents::put);
    }
    checked.waitUntilAnswered();
    assertThat(documents).hasSize(INDEX_COUNT * bulks.size());
    documents.values().removeIf(Objects::isNull);
    bulks.forEach(bulk -> checkBulk(bulk, documents));
    assertThat(absentAfterMove)
        .isNotEmpty()
        .noneMatch(key -> isWrittenThroughAlias(documents.get(key)));
  }

  private static boolean isWrittenThroughAlias(@Nullable StoredDocument document) {
    return document != null && (getFlag(document) == 0 || document.version() > 1);
  }

  /** The item at index {@code i} of a request writes the flag {@code i}. */
  private static void checkBulk(Bulk bulk, Map<DocumentKey, StoredDocument> documents) {
    long writeCount =
        IntStream.range(0, INDEX_COUNT)
            .mapToObj(number -> documents.get(new DocumentKey(formatIndexName(number), bulk.id)))
            .mapToLong(document -> document == null ? 0 : document.version())
            .sum();
    if (bulk.outcomes.isEmpty()) {
      assertThat(writeCount).as("%s", bulk).isLessThanOrEqualTo(2);
      return;
    }
    assertThat(bulk.outcomes).allMatch(outcome -> outcome.result() instanceof WriteResult.Success);
    assertThat(writeCount).as("%s", bulk).isEqualTo(bulk.outcomes.size());
    assertThat(getFlag(documents.get(new DocumentKey(bulk.outcomes.getLast().index(), bulk.id))))
        .as("%s", bulk)
        .isEqualTo(bulk.outcomes.size() - 1);
  }

  private static int getFlag(StoredDocument document) {
    return Json.parseJson(document.source()).path("flag").asInt();
  }

  private void startCluster(long seed) {
    // The WAL releases nothing during a request, so a restarted copy can verify every retry.
    ReplicationOptions options =
        new ReplicationOptions(64 << 10, 64, 1 << 20, 1 << 20, 24_000, 16_384);
    checked =
        new CheckedCluster(
            new Simulation(seed),
            new ClusterShape(
                3,
                3,
                false,
                1,
                options,
                StoreModel.FREE,
                MasterService.DEFAULT_ENTRIES_PER_SNAPSHOT));
    random = checked.simulation.getRandom();
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    for (int number = 0; number < INDEX_COUNT; number++) {
      checked.admin.createIndex(
          getMaster(),
          checked.admin.describeIndex(
              formatIndexName(number), random.nextInt(1, 4), random.nextInt(2), Settings.EMPTY),
          _ -> {});
    }
    checked.waitUntilGreen(_ -> true);
    moveAlias(0);
    checked.waitUntilAnswered();
  }

  /** Delays a tenth of the writes and of their responses, and resets the connection of some. */
  private long drawDelayNanos(NodeAddress source, NodeAddress destination, Message message) {
    if (!MessageKinds.computeKind(message).matches(".*Write(Request|Response)")
        || random.nextInt(10) > 0) {
      return 0;
    }
    if (random.nextBoolean()) {
      checked.simulation.getNetwork().resetConnection(source, destination, Lane.Kind.DATA);
    }
    return random.nextLong(Nanos.ofMillis(800));
  }

  private void moveAlias(int number) {
    List<AliasAction> actions =
        List.of(
            new AliasAction.Remove(List.of("*"), List.of(ALIAS), false),
            new AliasAction.Add(
                List.of(formatIndexName(number)), new Alias(ALIAS, null, null, null, null, null)));
    checked.admin.submitRequest(
        getMaster(),
        new MetadataRequest.UpdateAliases(number + 1, actions),
        _ -> {
          if (number > 0) {
            readDocuments(formatIndexName(number - 1), List.copyOf(bulks), this::recordAbsence);
          }
        });
  }

  private void recordAbsence(DocumentKey key, @Nullable StoredDocument document) {
    if (document == null) {
      absentAfterMove.add(key);
    }
  }

  private void sendBulk(int nextNumber) {
    Bulk bulk = new Bulk("id-" + bulks.size(), new ArrayList<>());
    bulks.add(bulk);
    List<DocumentWrite> writes = new ArrayList<>(List.of(createWrite(ALIAS, bulk.id, 0)));
    if (random.nextBoolean()) {
      writes.add(createWrite(formatIndexName(nextNumber), bulk.id, 1));
    }
    NodeProcess process = checked.cluster.drawElement(checked.cluster.listProcesses());
    checked.history.<List<WriteOutcome>>sendRequest(
        process,
        "write",
        callback ->
            process
                .services()
                .getDocumentCoordinator()
                .writeDocuments(writes, WriteOptions.DEFAULT, callback),
        Callback.createCallback(bulk.outcomes::addAll, AliasFaultScenarioTest::throwFailure));
  }

  /** Passes on the result of each successful get, which is null for a missing document. */
  private void readDocuments(
      String index,
      List<Bulk> readBulks,
      BiConsumer<DocumentKey, @Nullable StoredDocument> onRead) {
    List<DocumentRead> reads =
        readBulks.stream().map(bulk -> new DocumentRead(index, bulk.id, null, true)).toList();
    checked.history.<List<ReadOutcome>>sendRequest(
        getMaster(),
        "get",
        callback -> getMaster().services().getDocumentCoordinator().readDocuments(reads, callback),
        Callback.createCallback(
            outcomes -> {
              for (int i = 0; i < reads.size(); i++) {
                if (outcomes.get(i).failure() == null) {
                  onRead.accept(
                      new DocumentKey(index, reads.get(i).id()), outcomes.get(i).document());
                }
              }
            },
            AliasFaultScenarioTest::throwFailure));
  }

  private static void throwFailure(WulanException failure) {
    throw new AssertionError(failure);
  }

  private static DocumentWrite createWrite(String name, String id, int flag) {
    byte[] source = Json.toBytes(Json.createObject().put("flag", flag));
    return new DocumentWrite(
        name, id, null, new WriteItem.Index(source), WriteItem.Condition.NONE, false);
  }

  private static String formatIndexName(int number) {
    return ALIAS + "-" + number;
  }

  private NodeProcess getMaster() {
    return checked.cluster.listMasters().getFirst().getProcess();
  }
}
