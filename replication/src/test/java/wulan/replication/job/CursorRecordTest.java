package wulan.replication.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.job.CursorRecord.Outcome;
import wulan.replication.job.CursorRecord.Step;
import wulan.replication.log.TermHistory;
import wulan.runtime.codec.FormatVersions;

class CursorRecordTest {
  private static final long RECORD_SEQ_NO = 10;
  private static final JobCursor OTHER_CURSOR = createCursor(1, "x", 7);

  /** The operations of "b", "d" and "e" follow the record, at the sequence numbers 11 to 13. */
  private static final CursorRecord RECORD =
      new CursorRecord(
          List.of(OTHER_CURSOR, createCursor(0, "a", 1)),
          List.of(
              new Step(JobPosition.ofId("b"), Outcome.UPDATED),
              new Step(JobPosition.ofId("c"), Outcome.NOOP),
              new Step(JobPosition.ofId("d"), Outcome.UPDATED),
              new Step(JobPosition.ofId("e"), Outcome.UPDATED),
              new Step(JobPosition.ofId("f"), Outcome.CONFLICT)),
          0);

  @ParameterizedTest
  @CsvSource({"11,a,1,1", "12,c,2,3", "13,d,3,4", "14,f,4,6", "50,f,4,6"})
  void coversExactlyTheOperationsThatAFailoverKept(
      long nextTermSeqNo, String expectedId, long expectedWrittenCount, long expectedProcessedCount)
      throws IOException {
    StoredDocument stored =
        new StoredDocument(
            1,
            RECORD_SEQ_NO,
            1,
            true,
            RECORD.encodeRouting(FormatVersions.getLatest()),
            null,
            0,
            -1,
            0);
    TermHistory oneTerm = TermHistory.EMPTY.extendHistory(1, 0);

    List<JobCursor> beforeNextWrite = CursorRecord.readCursors(stored, oneTerm, nextTermSeqNo - 1);
    List<JobCursor> afterNextWrites =
        CursorRecord.readCursors(stored, oneTerm.extendHistory(2, nextTermSeqNo), 100);

    assertThat(afterNextWrites).isEqualTo(beforeNextWrite).hasSize(2).startsWith(OTHER_CURSOR);
    JobCursor cursor = afterNextWrites.getLast();
    assertThat(cursor.position().id()).isEqualTo(expectedId);
    assertThat(cursor.counts().countWritten()).isEqualTo(expectedWrittenCount);
    assertThat(cursor.counts().countProcessed()).isEqualTo(expectedProcessedCount);
  }

  private static JobCursor createCursor(int streamIndex, String id, long updatedCount) {
    return new JobCursor(
        5,
        streamIndex,
        JobPosition.ofId(id),
        JobPosition.START,
        new JobCounts(0, updatedCount, 0, 0, 0, 0),
        null,
        null);
  }
}
