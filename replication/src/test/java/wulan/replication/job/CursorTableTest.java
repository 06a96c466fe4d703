package wulan.replication.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.log.TermHistory;

class CursorTableTest {
  private final Map<String, StoredDocument> records = new HashMap<>();

  @Test
  void keepsEveryCursorIfAFailoverDiscardsTheRootAfterAPage() throws IOException {
    Random random = new Random(1);
    List<Map<Integer, JobCursor>> expectedByJob = List.of(new HashMap<>(), new HashMap<>());
    for (int batch = 0; batch < 2000; batch++) {
      int jobId = random.nextInt(2);
      int streamIndex = random.nextInt(200);
      Map<Integer, JobCursor> expected = expectedByJob.get(jobId);
      CursorTable table =
          new CursorTable(
              records.get(CursorRecord.ID), TermHistory.EMPTY.extendHistory(1, 0), 0, records::get);
      assertThat(Set.copyOf(table.listCursors(jobId))).isEqualTo(Set.copyOf(expected.values()));
      assertThat(table.takeCursor(jobId, streamIndex)).isEqualTo(expected.get(streamIndex));

      table.evictCursors(_ -> true).forEach(this::storeRecord);
      if (random.nextInt(4) > 0) {
        JobCursor cursor =
            new JobCursor(
                jobId,
                streamIndex,
                JobPosition.ofSeqNo(batch),
                JobPosition.START,
                JobCounts.ZERO,
                null,
                null);
        storeRecord(CursorRecord.ID, table.createRoot(cursor, List.of()));
        expected.put(streamIndex, cursor);
      }
    }
    assertThat(records.keySet()).hasSize(5).allMatch(JobRecordIds::isRecordId);
  }

  private void storeRecord(String id, CursorRecord record) {
    records.put(id, new StoredDocument(1, 0, 1, true, record.encodeRouting(3), null, 0, -1, 0));
  }
}
