package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.SourceFilter;
import wulan.api.script.Script;
import wulan.api.write.WriteItem;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime.Pool;
import wulan.runtime.network.Lane;
import wulan.state.index.IndexBlock;

/** A slow update script delays only the writes of its own document. A stalled pool prolongs it. */
class SlowScriptTest extends WriteTestBase {
  private static final String LOOP = "int sum = 0; for (int i = 0; i < 100000; i++) { sum += i } ";
  private static final String BACKTRACKING =
      "boolean found = 'aaaaaaaaaaaaaaaaaaaaaaaa' ==~ /(.*a){7}b/; ";
  private static final String APPEND = "ctx._source.value += '+'";

  @BeforeEach
  void stallScriptPool() {
    fixture.finalizeUpgrade();
    fixture.putDocument("slow", "a");
    primary.machine.setPoolStalled(Pool.SCRIPT, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {LOOP, BACKTRACKING})
  void executesOtherWritesWhileAScriptRuns(String slowPrefix) {
    var slow =
        fixture.startWrite(
            primary,
            createIndexItem("before", "a"),
            createScripted("slow", slowPrefix + APPEND),
            createScripted("slow", slowPrefix + APPEND),
            createScripted("before", APPEND));
    fixture.runForMillis(100);

    assertThat(writeItems(createIndexItem("other", "a"), createScripted("other", APPEND)))
        .containsExactly("CREATED 1", "UPDATED 2");
    assertThat(fixture.getDocument("slow")).isEqualTo("a");

    primary.machine.setPoolStalled(Pool.SCRIPT, false);
    assertThat(awaitResults(slow))
        .containsExactly("CREATED 1", "UPDATED 2", "UPDATED 3", "UPDATED 2");
    assertThat(fixture.getDocument("slow")).isEqualTo("a++");
    assertUpdateMemoryIsReleased();
  }

  @Test
  void executesTheWritesOfItsDocumentAfterTheScript() {
    var slow = fixture.startWrite(primary, createScripted("slow", LOOP + APPEND));
    fixture.runForMillis(100);
    var quick = fixture.startWrite(primary, createScripted("slow", "ctx._source.value += 'q'"));
    var secondSlow = fixture.startWrite(primary, createScripted("slow", LOOP + APPEND));
    fixture.runForMillis(100);
    assertThat(fixture.getDocument("slow")).isEqualTo("a");

    primary.machine.setPoolStalled(Pool.SCRIPT, false);
    assertThat(awaitResults(slow)).containsExactly("UPDATED 2");
    assertThat(awaitResults(quick)).containsExactly("UPDATED 3");
    assertThat(awaitResults(secondSlow)).containsExactly("UPDATED 4");
    assertThat(fixture.getDocument("slow")).isEqualTo("a+q+");
  }

  /** Each batch takes up to 0.5 ms of virtual time, so one for each waiter would take 0.25 s. */
  @Test
  void startsNoBatchForTheWritesThatWaitForItsDocument() {
    fixture.startWrite(primary, createScripted("slow", LOOP + APPEND));
    fixture.runForMillis(100);
    for (int i = 0; i < 1000; i++) {
      fixture.startWrite(primary, createIndexItem("slow", "b"));
    }
    fixture.startWrite(primary, createIndexItem("other", "a"));
    fixture.runForMillis(50);

    assertThat(fixture.getDocument("other")).isEqualTo("a");
    primary.machine.setPoolStalled(Pool.SCRIPT, false);
    fixture.waitUntil(() -> primary.service.getDurableSeqNo(ShardFixture.SHARD) == 1002);
  }

  @Test
  void failsOnlyItsItemAndAddsItsNewFields() {
    primary.machine.setPoolStalled(Pool.SCRIPT, false);

    assertThat(
            writeItems(
                createScripted("slow", "while (true) { ctx._source.size() }"),
                createScripted("slow", LOOP + "ctx._source.first = sum"),
                createScripted("slow", LOOP + "ctx._source.second = sum")))
        .containsExactly("400", "UPDATED 2", "UPDATED 3");
    assertUpdateMemoryIsReleased();
  }

  @Test
  void releasesItsDocumentWhileItsNewFieldWaitsWithoutAMaster() {
    primary.machine.setPoolStalled(Pool.SCRIPT, false);
    primary.link.sendsRequests = false;
    var slow =
        fixture.startWrite(
            primary, createScripted("slow", LOOP + "ctx._source.first = sum; " + APPEND));
    fixture.runForMillis(200);
    primary.link.receivesHeartbeatReplies = false;

    var other = fixture.startWrite(primary, createIndexItem("slow", "b"));
    fixture.runForMillis(500);
    assertThat(fixture.getDocument("slow")).isEqualTo("b");

    primary.link.sendsRequests = true;
    assertThat(awaitResults(other)).containsExactly("UPDATED 2");
    assertThat(awaitResults(slow)).containsExactly("UPDATED 3");
    assertUpdateMemoryIsReleased();
  }

  @Test
  void releasesItsDocumentAtTheTimeoutOfItsRequest() {
    var slow = fixture.startWrite(primary, createScripted("slow", LOOP + APPEND));
    fixture.runForMillis(120_000);

    assertThat(fixture.awaitReply(slow)).isInstanceOf(WriteResponse.NotExecuted.class);
    assertThat(writeItems(createScripted("slow", APPEND))).containsExactly("UPDATED 2");
    primary.machine.setPoolStalled(Pool.SCRIPT, false);
    assertUpdateMemoryIsReleased();
    assertThat(fixture.getDocument("slow")).isEqualTo("a+");
  }

  @Test
  void appliesARetriedScriptOnce() {
    long requestId = fixture.createRequestId();
    WriteItem item = createScripted("slow", LOOP + APPEND);
    var first = startAttempt(primary, requestId, 1, item);
    fixture.runForMillis(100);
    var retry = startAttempt(primary, requestId, 2, item);
    fixture.runForMillis(100);

    primary.machine.setPoolStalled(Pool.SCRIPT, false);
    assertThat(fixture.awaitReply(first)).isNotInstanceOf(WriteResponse.Completed.class);
    assertThat(awaitResults(retry)).containsExactly("UPDATED 2");
    assertThat(fixture.getDocument("slow")).isEqualTo("a+");
  }

  @Test
  void refusesAWriteThatANewStateForbidsBeforeItsScriptHasRun() {
    var slow = fixture.startWrite(primary, createScripted("slow", LOOP + APPEND));
    fixture.runForMillis(100);

    long blockNanos = primary.runtime.getLane(Lane.Kind.DATA).scheduler().getNanos();
    fixture.putIndexSetting(IndexBlock.WRITE.getKey(), true);

    assertThat(fixture.awaitReply(slow))
        .isInstanceOfSatisfying(
            WriteResponse.NotExecuted.class,
            refusal -> assertThat(refusal.failure().status()).isEqualTo(403));
    assertThat(primary.runtime.getLane(Lane.Kind.DATA).scheduler().getNanos() - blockNanos)
        .isLessThan(Nanos.ofSeconds(1));
    assertUpdateMemoryIsReleased();
  }

  private void assertUpdateMemoryIsReleased() {
    fixture.waitUntil(() -> primary.runtime.getMemory().updates.getUsedBytes() == 0);
  }

  private static WriteItem createScripted(String id, String source) {
    return ShardFixture.createItem(
        id,
        WriteItem.Update.createScripted(new Script(source, null), null, false, SourceFilter.NONE));
  }
}
