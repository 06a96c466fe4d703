package wulan.replication.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.write.RefreshPolicy;
import wulan.replication.ShardFixture;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.memory.MemoryBudgets;

/** An attempt that a retry has overtaken is refused, however much the table has evicted since. */
final class AttemptTableTest {
  private static final long SENDER = 1;

  private final AttemptTable table = new AttemptTable(8);
  private long stateVersion = 1;
  private long nextCallId = 1;

  @ParameterizedTest
  @CsvSource({"0, 1", "10, 1", "10, 10"})
  void refusesOvertakenAttemptAndAdmitsNewOnes(int laterRetryCount, int laterSenderCount) {
    PendingWrite first = createAttempt(SENDER, 100, 1);
    assertThat(table.admitAttempt(createAttempt(SENDER, 100, 2), stateVersion)).isTrue();
    for (int i = 0; i < laterRetryCount; i++) {
      stateVersion++;
      PendingWrite retry = createAttempt(2 + i % laterSenderCount, 200 + i, 2);
      assertThat(table.admitAttempt(retry, stateVersion)).isTrue();
    }

    assertThat(table.admitAttempt(first, stateVersion)).isFalse();
    assertThat(table.admitAttempt(createAttempt(SENDER, 100, 3), stateVersion)).isTrue();
    assertThat(table.admitAttempt(createAttempt(SENDER, 101, 1), stateVersion)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1", "100"})
  void admitsEverySenderWhileTheStateDoesNotChange(int senderCount) {
    for (int i = 0; i < 1000; i++) {
      assertThat(table.admitAttempt(createAttempt(i % senderCount, i + 1, 2), stateVersion))
          .isTrue();
    }
  }

  private PendingWrite createAttempt(long senderBootId, long requestId, int attempt) {
    WriteRequest.Shard shard =
        new WriteRequest.Shard(ShardFixture.SHARD, 1, attempt, attempt > 1, -1, List.of());
    WriteRequest request =
        new WriteRequest(requestId, stateVersion, 1, RefreshPolicy.NONE, 1, false, List.of(shard));
    AttemptTable.Origin origin = new AttemptTable.Origin(senderBootId, nextCallId++, stateVersion);
    return new PendingWrite(
        new WriteCall(request, origin, 1, new MemoryBudgets().createResponseBudget()),
        shard,
        _ -> {});
  }
}
