package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.Operation;
import wulan.replication.job.CursorRecord;
import wulan.replication.job.JobBatchResolver;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.testing.FlatDocumentProcessor;
import wulan.replication.write.AttemptTable;
import wulan.replication.write.PendingWrite;
import wulan.replication.write.WriteCall;
import wulan.replication.write.WriteResolver;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.job.Job;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** A new primary resumes the batch of a job of which a failover has kept only a part. */
class JobResumptionTest {
  private static final long JOB_ID = 5;
  private static final IndexMetadata INDEX =
      new IndexMetadata(
          new IndexUuid(1), "listings", 1, 0, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>());
  private static final ShardId SHARD_ID = new ShardId(INDEX.uuid(), 0);

  @Test
  void takesNoWriteOfTheNewTermForAnOperationOfTheOldBatch() throws IOException {
    // Every ID has an unapplied operation, so the resolver needs no store.
    Map<String, Operation> log = new HashMap<>();
    for (String id : List.of("a", "b", "client")) {
      log.put(id, new Operation(1, log.size(), id, null, 1, new byte[] {'{', '}'}, 0, -1, 0));
    }
    JobCursor cursor =
        new JobCursor(JOB_ID, 0, JobPosition.START, JobPosition.START, JobCounts.ZERO, null, null);
    CursorRecord record =
        new CursorRecord(
            List.of(cursor),
            Stream.of("a", "b")
                .map(
                    id -> new CursorRecord.Step(JobPosition.ofId(id), CursorRecord.Outcome.DELETED))
                .toList(),
            0);
    log.put(
        CursorRecord.ID,
        new Operation(
            1,
            3,
            CursorRecord.ID,
            record.encodeRouting(FormatVersions.getLatest()),
            1,
            null,
            0,
            -1,
            0));
    log.put("a", new Operation(1, 4, "a", null, 2, null, 0, -1, 0));
    WriteItem advance =
        new WriteItem(
            CursorRecord.ID,
            null,
            new WriteItem.Delete(),
            new WriteItem.AdvanceCursor(
                JOB_ID, 0, JobPosition.START, new long[0], null, null, null, 0));
    WriteResolver.ShardView shard =
        new WriteResolver.ShardView(
            SHARD_ID,
            INDEX,
            2,
            0,
            0,
            null,
            log,
            createState(),
            TermHistory.EMPTY.extendHistory(1, 0),
            false,
            false,
            Map.of(),
            () -> 0);

    WriteResolver.BatchResult result;
    try (MemoryBudget.Reservation memory = new MemoryBudgets().updates.createReservation()) {
      result =
          new WriteResolver(
                  new FlatDocumentProcessor(), (_, _) -> _ -> true, shard, 5, 1 << 20, memory)
              .resolveBatch(
                  List.of(
                      createWrite(createDelete("client")),
                      createWrite(advance, createDelete("a"), createDelete("b"))));
    }

    WriteResolver.Resolved job = (WriteResolver.Resolved) result.resolutions().getLast();
    assertThat(job.entries()).extracting(entry -> entry.operation().id()).containsExactly("b");
    assertThat(
            JobBatchResolver.decodeCursor((WriteResult.Success) job.cursor().firstResult())
                .counts()
                .deletedCount())
        .isEqualTo(2);
  }

  private static ClusterState createState() {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    Job.Header header =
        new Job.Header(
            JOB_ID,
            new NodeId(1),
            "delete",
            "",
            "listings",
            0,
            true,
            List.of(INDEX.uuid()),
            null,
            null,
            List.of(),
            0);
    builder.applyChange(new StateChange.PutJob(new Job(header, null, null, 1, 1, false, null)));
    return builder.getState();
  }

  private static WriteItem createDelete(String id) {
    return new WriteItem(id, null, new WriteItem.Delete(), WriteItem.Condition.NONE);
  }

  private static PendingWrite createWrite(WriteItem... items) {
    WriteRequest.Shard shard = new WriteRequest.Shard(SHARD_ID, 2, 1, false, -1, List.of(items));
    WriteRequest request =
        new WriteRequest(items.length, 0, 1, RefreshPolicy.NONE, 1, false, List.of(shard));
    return new PendingWrite(
        new WriteCall(
            request,
            new AttemptTable.Origin(1, 1, 1),
            1,
            new MemoryBudgets().createResponseBudget()),
        shard,
        _ -> {});
  }
}
