package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedNetwork;
import wulan.state.shard.ShardCopy;

/** Writes and reads one shard under random faults; {@code -Dwulan.seedCount} runs more seeds. */
final class RandomFaultTest {
  private static final int WRITER_COUNT = 3;

  private ShardFixture fixture;
  private SplittableRandom random;
  private final long[] acknowledgedCounts = new long[WRITER_COUNT];
  private final long[] refreshedCounts = new long[WRITER_COUNT];
  private boolean stopping;

  /** The names of the nodes whose disks have been full. */
  private final Set<String> filledNodeNames = new HashSet<>();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("wulan.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("wulan.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsAcknowledgedWritesAndAppliesRetriesOnce(long seed) {
    runFaults(seed, false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheGuaranteesAmongImports(long seed) {
    runFaults(seed, true);
  }

  private void runFaults(long seed, boolean importsOddRequests) {
    int copyCount = 1 + (int) (seed % 3);
    fixture = new ShardFixture(seed, copyCount);
    fixture.finalizeUpgrade();
    fixture.importsOddRequests = importsOddRequests;
    random = fixture.simulation.getRandom().split();
    fixture
        .simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(Nanos.ofMillis(2), 0.01, 0.02, 0.02));
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      startRequest(writer);
    }
    startGet();
    startRefresh();
    for (int step = 0; step < 25; step++) {
      injectFault(fixture.nodes.get(random.nextInt(3)), copyCount);
      for (int check = random.nextInt(60); check > 0; check--) {
        fixture.runForMillis(50);
        checkSearches();
      }
    }
    fixture.nodes.forEach(this::repairNode);
    fixture.simulation.getNetwork().healPartitions();
    fixture
        .simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(Nanos.ofMillis(2), 0, 0, 0));
    long[] before = acknowledgedCounts.clone();
    fixture.waitUntil(() -> acknowledgedCounts[0] > before[0]);
    stopping = true;
    fixture.runForMillis(40_000);
    fixture.assertConverges(
        fixture.nodes.stream().filter(node -> fixture.getCopy(node) != null).toList());
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      assertThat(parseCount(fixture.getDocument("writer-" + writer)))
          .isBetween(acknowledgedCounts[writer], acknowledgedCounts[writer] + 1);
    }
  }

  private void injectFault(DataNode node, int copyCount) {
    if (!node.machine.isRunning() || random.nextInt(3) == 0) {
      repairNode(node);
      return;
    }
    switch (random.nextInt(11)) {
      case 0 -> node.crashNode();
      case 1 -> node.machine.killProcess();
      case 2 -> node.machine.setPaused(true);
      case 3 -> node.markOnline(false);
      case 4 -> node.link.setConnected(false);
      case 5 ->
          fixture
              .simulation
              .getNetwork()
              .blockOneWay(node.getAddress(), fixture.nodes.get(random.nextInt(3)).getAddress());
      case 6 -> node.machine.setDiskStalled(true);
      case 7 -> {
        if (node.getStore() != null) {
          node.getStore().startFailing();
        }
      }
      case 8 -> {
        List<ShardCopy> copies = fixture.getRouting().copies();
        DataNode primary = fixture.findPrimary();
        if (fixture.getCopy(node) == null && primary != null) {
          fixture.addCopy(node, copies.size() == copyCount ? primary : null);
        }
      }
      case 9 -> {
        node.machine.getDisk().setFull(true);
        filledNodeNames.add(node.getAddress().host());
      }
      default -> fixture.simulation.getNetwork().healPartitions();
    }
  }

  private void repairNode(DataNode node) {
    node.machine.setDiskStalled(false);
    node.machine.getDisk().setFull(false);
    if (node.machine.isRunning()) {
      node.machine.setPaused(false);
      node.link.setConnected(true);
      node.markOnline(true);
    } else {
      node.startNode();
    }
  }

  /** The clocks of the writers differ by 10 s. */
  private void startRequest(int writer) {
    long requestTime = (fixture.simulation.getNanos() + Nanos.ofSeconds(10L * writer)) / 1000;
    long lowestTerm =
        fixture.nodes.stream()
            .map(node -> node.link.getState().getShard(ShardFixture.SHARD))
            .mapToLong(routing -> routing == null ? 0 : routing.primaryTerm())
            .min()
            .orElseThrow();
    startWrite(
        writer,
        fixture.createRequestId(),
        1,
        new WriteRequest.FirstAttempt(lowestTerm, requestTime));
  }

  /** Each writer counts in its own document, so its version shows a lost or repeated write. */
  private void startWrite(
      int writer, long requestId, int attempt, WriteRequest.FirstAttempt first) {
    DataNode node = chooseNode();
    if (node == null) {
      scheduleAction(() -> startWrite(writer, requestId, attempt, first));
      return;
    }
    long count = acknowledgedCounts[writer] + 1;
    WriteItem item =
        ShardFixture.createIndexItem("writer-" + writer, count + " " + "x".repeat(2000));
    addCompletionHandler(
        fixture.startWrite(
            node, requestId, RefreshPolicy.NONE, fixture.createAttempt(node, attempt, first, item)),
        outcome -> {
          if (outcome instanceof WriteResponse.Completed(List<WriteResult> refused)
              && refused.getFirst() instanceof WriteResult.Failed failed) {
            // A full disk has refused the retry for good. If any attempt took effect all the same,
            // the version of the next write shows it.
            assertThat(failed.failure().status()).isEqualTo(429);
            assertThat(failed.failure().type()).isEqualTo("cluster_block_exception");
            assertThat(filledNodeNames)
                .anyMatch(name -> failed.failure().reason().contains("[" + name + "]"));
            startRequest(writer);
          } else if (outcome instanceof WriteResponse.Completed(List<WriteResult> results)) {
            assertThat(((WriteResult.Success) results.getFirst()).version()).isEqualTo(count);
            acknowledgedCounts[writer] = count;
            startRequest(writer);
          } else if (outcome instanceof WriteResponse.RetryUnverified) {
            resolveUnknownOutcome(writer, count);
          } else {
            startWrite(writer, requestId, attempt + 1, first);
          }
        });
  }

  /**
   * Reads the document, and writes the same count by compare-and-set unless it has been written.
   */
  private void resolveUnknownOutcome(int writer, long count) {
    DataNode node = chooseNode();
    if (node == null) {
      scheduleAction(() -> resolveUnknownOutcome(writer, count));
      return;
    }
    addCompletionHandler(
        fixture.startGet(node, "writer-" + writer),
        outcome -> {
          if (!(outcome instanceof GetResponse.Completed(List<StoredDocument> documents))) {
            resolveUnknownOutcome(writer, count);
            return;
          }
          StoredDocument document = documents.getFirst();
          long version = document == null ? 0 : document.version();
          assertThat(version).isBetween(count - 1, count);
          if (version == count) {
            acknowledgedCounts[writer] = count;
            startRequest(writer);
            return;
          }
          byte[] source = ShardFixture.toSource(count + " ");
          WriteItem item =
              document == null
                  ? ShardFixture.createItem("writer-" + writer, new WriteItem.Create(source))
                  : new WriteItem(
                      "writer-" + writer,
                      null,
                      new WriteItem.Index(source),
                      new WriteItem.IfSeqNo(document.seqNo(), document.primaryTerm()));
          addCompletionHandler(
              fixture.startWrite(node, item), _ -> resolveUnknownOutcome(writer, count));
        });
  }

  private void startGet() {
    DataNode node = chooseNode();
    if (node == null) {
      scheduleAction(this::startGet);
      return;
    }
    long minCount = acknowledgedCounts[0];
    addCompletionHandler(
        fixture.startGet(node, "writer-0"),
        outcome -> {
          if (outcome instanceof GetResponse.Completed(List<StoredDocument> documents)) {
            assertThat(parseCount(ShardFixture.toText(documents.getFirst())))
                .isGreaterThanOrEqualTo(minCount);
          }
          startGet();
        });
  }

  private void startRefresh() {
    DataNode node = chooseNode();
    if (node == null) {
      scheduleAction(this::startRefresh);
      return;
    }
    long[] counts = acknowledgedCounts.clone();
    addCompletionHandler(
        fixture.startMaintenance(node, new MaintenanceRequest.Refresh()),
        outcome -> {
          if (outcome != null && outcome.failure() == null) {
            System.arraycopy(counts, 0, refreshedCounts, 0, WRITER_COUNT);
            checkSearches();
          }
          startRefresh();
        });
  }

  private void checkSearches() {
    for (DataNode node : fixture.nodes) {
      if (node.machine.isRunning() && node.isReadable()) {
        for (int writer = 0; writer < WRITER_COUNT; writer++) {
          assertThat(parseCount(node.searchDocument("writer-" + writer)))
              .isGreaterThanOrEqualTo(refreshedCounts[writer]);
        }
      }
    }
  }

  /** Mostly the primary, and sometimes a node that may wrongly believe to be it. */
  private DataNode chooseNode() {
    DataNode node =
        random.nextInt(5) > 0 ? fixture.findPrimary() : fixture.nodes.get(random.nextInt(3));
    return node == null || node.link.getState().version() == 0 ? null : node;
  }

  /** Passes on the outcome, or null if there is none within two seconds. */
  private <T> void addCompletionHandler(ShardFixture.Reply<T> reply, Consumer<T> action) {
    pollReply(reply, fixture.simulation.getNanos() + Nanos.ofSeconds(2), action);
  }

  private <T> void pollReply(ShardFixture.Reply<T> reply, long deadlineNanos, Consumer<T> action) {
    scheduleAction(
        () -> {
          if (reply.done || fixture.simulation.getNanos() > deadlineNanos) {
            action.accept(reply.value);
          } else {
            pollReply(reply, deadlineNanos, action);
          }
        });
  }

  private void scheduleAction(Runnable action) {
    if (!stopping) {
      fixture.simulation.scheduleEvent(random.nextLong(Nanos.ofMillis(60)), action);
    }
  }

  private static long parseCount(String value) {
    return value == null ? 0 : Long.parseLong(value.substring(0, value.indexOf(' ')));
  }
}
