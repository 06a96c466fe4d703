package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.replication.protocol.WriteResponse;

/** Retries whose commit point precedes more operations than the request table holds. */
class RetryAfterImportTest {
  private final ShardFixture fixture = new ShardFixture(1, 2);

  @Test
  void executesALostWriteAndRefusesAnEvictedOne() {
    fixture.putDocument("first", "1");
    long executedId = fixture.createRequestId();
    sendAttempt(executedId, 1);
    for (int batch = 0; batch < 20; batch++) {
      fixture.writeItems(
          IntStream.range(0, 1000)
              .mapToObj(i -> createIndexItem("id-" + i, "1"))
              .toArray(WriteItem[]::new));
    }

    assertThat(sendAttempt(fixture.createRequestId(), 2))
        .isInstanceOf(WriteResponse.Completed.class);
    assertThat(sendAttempt(executedId, 2)).isInstanceOf(WriteResponse.RetryUnverified.class);
  }

  private WriteResponse.Outcome sendAttempt(long requestId, int attempt) {
    DataNode primary = fixture.findPrimary();
    return fixture.awaitReply(
        fixture.startWrite(
            primary,
            requestId,
            RefreshPolicy.NONE,
            fixture.createAttempt(primary, attempt, createIndexItem("listing", "1"))));
  }
}
