package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;

/**
 * Retries that name a request time and no commit point. The request table forgets operations after
 * 70 s, apart from the last 256.
 */
final class RequestTimeTest extends WriteTestBase {
  private static final long EXECUTED_ID = 1001;
  private static final long LOST_ID = 1003;
  private static final long EXECUTED_TIME = 500;

  private long firstTerm;

  @BeforeEach
  void finalizeUpgrade() {
    fixture.finalizeUpgrade();
    firstTerm = fixture.getRouting().primaryTerm();
  }

  @Test
  void executesTheRetryOfALostRequestThatIsLaterThanEveryForgottenOne() {
    sendAttempt(EXECUTED_ID, EXECUTED_TIME, 1);
    forgetOperations(EXECUTED_TIME + 100);

    assertThat(describeOutcome(sendAttempt(LOST_ID, EXECUTED_TIME + 1, 2))).isEqualTo("UPDATED 2");
  }

  /** With a {@code laterTime} of 1, the clock of the later requests is behind. */
  @ParameterizedTest
  @ValueSource(longs = {1, EXECUTED_TIME, 1000})
  void refusesTheRetryOfAForgottenRequestWhateverTheOtherClocksShow(long laterTime) {
    sendAttempt(EXECUTED_ID, EXECUTED_TIME, 1);
    forgetOperations(laterTime);
    forgetOperations(laterTime);

    assertThat(sendAttempt(EXECUTED_ID, EXECUTED_TIME, 2))
        .isInstanceOf(WriteResponse.RetryUnverified.class);
  }

  @Test
  void replicaRefusesTheRetryOfAForgottenRequestAfterItsPromotion() {
    sendAttempt(EXECUTED_ID, EXECUTED_TIME, 1);
    forgetOperations(1);

    primary.crashNode();

    assertThat(sendAttempt(EXECUTED_ID, EXECUTED_TIME, 2))
        .isInstanceOf(WriteResponse.RetryUnverified.class);
  }

  @Test
  void executesARetryWithAnEarlyTimeIfItsFirstTermBeganAfterEveryForgottenRequest() {
    sendAttempt(EXECUTED_ID, EXECUTED_TIME, 1);
    forgetOperations(EXECUTED_TIME);
    primary.crashNode();
    fixture.waitUntil(() -> fixture.findPrimary() != null);

    firstTerm = fixture.getRouting().primaryTerm();

    assertThat(describeOutcome(sendAttempt(LOST_ID, 1, 2))).isEqualTo("UPDATED 2");
  }

  @Test
  void restartedCopiesKnowTheRequestTimesOfReleasedOperations() {
    sendAttempt(EXECUTED_ID, EXECUTED_TIME, 1);
    fixture.rollOverWal();

    for (int restart = 0; restart < 2; restart++) {
      List.of(primary, replica).forEach(DataNode::crashNode);
      List.of(primary, replica).forEach(DataNode::startNode);
      fixture.assertConverges(List.of(primary, replica));
    }

    assertThat(sendAttempt(EXECUTED_ID, EXECUTED_TIME, 2))
        .isInstanceOf(WriteResponse.RetryUnverified.class);
    assertThat(describeOutcome(sendAttempt(LOST_ID, EXECUTED_TIME + 1, 2))).isEqualTo("UPDATED 2");
  }

  @Test
  void copyThatHasRecoveredFromAStoreRecognizesAnEarlierRequest() {
    replica.crashNode();
    fixture.putDocument("first", "1");
    sendAttempt(EXECUTED_ID, EXECUTED_TIME, 1);
    fixture.rollOverWal();
    DataNode recovered = fixture.nodes.get(2);
    fixture.addCopy(recovered, null);
    fixture.assertConverges(List.of(primary, recovered));
    assertThat(fixture.getStats(recovered).recovery()).isNotNull();

    primary.crashNode();

    assertThat(describeOutcome(sendAttempt(EXECUTED_ID, EXECUTED_TIME, 2))).isEqualTo("CREATED 1");
    assertThat(describeOutcome(sendAttempt(LOST_ID, EXECUTED_TIME, 2))).isEqualTo("UPDATED 2");
  }

  /** Makes the table forget every earlier operation, with requests of {@code requestTime}. */
  private void forgetOperations(long requestTime) {
    fixture.runForMillis(71_000);
    sendAttempt(
        fixture.createRequestId(),
        requestTime,
        1,
        IntStream.range(0, 300)
            .mapToObj(i -> createIndexItem("id-" + i, "1"))
            .toArray(WriteItem[]::new));
  }

  private WriteResponse.Outcome sendAttempt(long requestId, long requestTime, int attempt) {
    return sendAttempt(requestId, requestTime, attempt, createIndexItem("listing", "1"));
  }

  private WriteResponse.Outcome sendAttempt(
      long requestId, long requestTime, int attempt, WriteItem... items) {
    fixture.waitUntil(() -> fixture.findPrimary() != null);
    DataNode node = fixture.findPrimary();
    WriteRequest.FirstAttempt first = new WriteRequest.FirstAttempt(firstTerm, requestTime);
    return fixture.awaitReply(
        fixture.startWrite(
            node,
            requestId,
            RefreshPolicy.NONE,
            fixture.createAttempt(node, attempt, first, items)));
  }

  private static String describeOutcome(WriteResponse.Outcome outcome) {
    return describeResults(ShardFixture.getResults(outcome)).getFirst();
  }
}
