package wulan.replication.write;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.WriteItem;
import wulan.replication.DataNode;
import wulan.replication.ReplicationStats;
import wulan.replication.ShardFixture;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.state.StateChange;
import wulan.state.settings.Settings;

/** Pacing saves fsyncs under independent writes, and spares clients that wait for each answer. */
final class WritePacerTest {
  private ShardFixture fixture;
  private DataNode primary;

  @Test
  void independentWritesShareFsyncs() {
    startShard(5);
    sendIndependentWrites(8);
    ReplicationStats before = primary.service.getStats();

    sendIndependentWrites(10);

    ReplicationStats after = primary.service.getStats();
    assertThat(after.walSyncCount() - before.walSyncCount())
        .isLessThan((after.writtenOperationCount() - before.writtenOperationCount()) / 5);
  }

  @Test
  void primaryAndReplicaOfANodeShareOneFsyncInEachInterval() {
    startShard(5);
    ShardId otherShard = new ShardId(new IndexUuid(8), 0);
    fixture.createIndex(otherShard, List.of(fixture.nodes.get(1), primary));
    fixture.runForMillis(1000);
    long syncCount = 0;
    for (int millis = 0; millis < 18_000; millis += 2) {
      syncCount = millis == 8000 ? primary.service.getStats().walSyncCount() : syncCount;
      fixture.startWrite(primary, createIndexItem("id", "1"));
      fixture.startWriteToShards(
          fixture.nodes.get(1), List.of(otherShard), createIndexItem("id", "1"));
      fixture.runForMillis(2);
    }

    // 10 s have 1,000 intervals, and 75 more in the probes. Each segment of 16 groups adds a
    // checkpoint.
    assertThat(primary.service.getStats().walSyncCount() - syncCount).isBetween(900L, 1250L);
  }

  @Test
  void bulkRequestDoesNotWaitForTheInterval() {
    startShard(5);
    sendIndependentWrites(8);
    fixture.runForMillis(300);
    WriteItem[] items = new WriteItem[8];
    Arrays.setAll(items, index -> createIndexItem("id-" + index, "2"));

    assertThat(measureWrites(items)).isLessThan(measureWrites(items[0]) * 3 / 4);
  }

  private long measureWrites(WriteItem... items) {
    long startNanos = fixture.simulation.getNanos();
    for (int count = 0; count < 20; count++) {
      fixture.writeItems(items);
    }
    return fixture.simulation.getNanos() - startNanos;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 5})
  void sequentialClientsKeepMostOfTheirThroughput(long seed) {
    startShard(seed);
    sendIndependentWrites(8);
    countSequentialWrites(5);
    int adaptiveCount = countSequentialWrites(4);
    Settings settings =
        new Settings(new TreeMap<>(Map.of("cluster.write.max_batch_delay", TextNode.valueOf("0"))));
    fixture.master.commitBatch(
        builder -> builder.applyChange(new StateChange.PutSettings(settings, Settings.EMPTY)));

    assertThat(adaptiveCount).isGreaterThan(countSequentialWrites(4) * 85 / 100);
  }

  private void startShard(long seed) {
    fixture = new ShardFixture(seed, 2);
    primary = fixture.nodes.getFirst();
  }

  private void sendIndependentWrites(int seconds) {
    for (int i = 0; i < seconds * 1000; i++) {
      fixture.startWrite(primary, createIndexItem("id-" + i % 10, "1"));
      fixture.simulation.runFor((long) (fixture.simulation.getRandom().nextExponential() * 1e6));
    }
  }

  /** Keeps four writes in flight, and returns how many complete. */
  private int countSequentialWrites(int seconds) {
    long endNanos = fixture.simulation.getNanos() + Nanos.ofSeconds(seconds);
    List<ShardFixture.Reply<WriteResponse.Outcome>> replies = new ArrayList<>();
    int count = 0;
    while (fixture.simulation.getNanos() < endNanos) {
      for (; replies.size() < 4; count++) {
        replies.add(fixture.startWrite(primary, createIndexItem("id-" + count % 10, "1")));
      }
      fixture.waitUntil(() -> replies.stream().anyMatch(reply -> reply.done));
      replies.removeIf(reply -> reply.done);
    }
    return count;
  }
}
