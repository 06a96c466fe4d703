package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.JobRecordIds;
import wulan.replication.log.LogEntry;
import wulan.replication.log.RequestTable;
import wulan.replication.log.ShardLog;
import wulan.replication.log.UnwrittenItem;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;

/**
 * Keeps an attempt of a request from repeating what earlier ones have written, and keeps the order
 * of the request's items. {@link AttemptTable} stops the earlier attempts. Data loop only.
 */
final class RetryFilter {
  private final ShardId shardId;
  private final ShardLog log;

  RetryFilter(ShardId shardId, ShardLog log) {
    this.shardId = shardId;
    this.log = log;
  }

  /** Returns whether the log has an operation of any attempt of {@code write}. */
  boolean hasWritten(PendingWrite write) {
    return write.writtenCount > 0 || !log.getRequests().findMatches(write.call.requestId).isEmpty();
  }

  /**
   * Fills in the results that the log has from other attempts. Returns null if the other items can
   * be executed, and otherwise the outcome of the attempt. Call it before each part of the attempt.
   */
  WriteResponse.@Nullable Outcome filterAttempt(PendingWrite write) {
    long requestId = write.call.requestId;
    RequestTable requests = log.getRequests();
    List<RequestTable.Match> matches = requests.findMatches(requestId, write.filteredSeqNo);
    write.call.latestRequestTime = Math.max(write.call.latestRequestTime, requests.getLatestTime());
    if (write.request.retry()
        && matches.size() < write.knownResults.length
        && !requests.coversRequest(
            requestId, write.request.getRequestTime(), computeSearchedSeqNo(write))) {
      if (write.writtenCount > 0) {
        return new WriteResponse.Unknown(
            ShardFailures.createUnknownOutcome(
                shardId, "the primary evicted request IDs between two parts of the attempt"));
      }
      // A failover can discard an uncommitted horizon, and assign its sequence number again.
      return requests.getHorizon() <= log.getCommitPoint()
          ? new WriteResponse.RetryUnverified(requests.getHorizon(), 0)
          : new WriteResponse.Unknown(
              ShardFailures.createUnknownOutcome(
                  shardId, "the primary has more uncommitted operations than request IDs"));
    }
    write.filteredSeqNo = log.getLastSeqNo();
    for (RequestTable.Match match : matches) {
      write.firstSeqNo = Math.min(write.firstSeqNo, match.seqNo());
      WriteItem item = write.request.items().get(match.itemIndex());
      write.knownResults[match.itemIndex()] =
          new WriteResult.Success(
              ItemResults.getResultKind(item, match.deleted(), match.existed()),
              match.version(),
              match.seqNo(),
              log.getTerms().getTerm(match.seqNo()),
              0,
              0,
              null);
      prepareSourceRead(write, match.itemIndex(), match.seqNo());
      for (UnwrittenItem unwritten : match.unwrittenItems()) {
        write.knownResults[unwritten.itemIndex()] = toResult(unwritten);
        if (unwritten.failure() == null) {
          prepareSourceRead(write, unwritten.itemIndex(), unwritten.seqNo());
        }
      }
    }
    return null;
  }

  /** Returns a sequence number up to which {@code write} knows every operation of its request. */
  private long computeSearchedSeqNo(PendingWrite write) {
    WriteRequest.FirstAttempt first = write.request.firstAttempt();
    return Math.max(
        write.filteredSeqNo,
        first == null
            ? -1
            : log.getTerms().findEndBeforeTerm(first.primaryTerm(), log.getLastSeqNo()));
  }

  /**
   * A later write can have replaced the source that an update returns, but the log still has it.
   */
  private void prepareSourceRead(PendingWrite write, int itemIndex, long seqNo) {
    if (ItemResults.getReturnedSource(write.request.items().get(itemIndex)).enabled()
        && seqNo >= log.getFirstSeqNo()) {
      write.loggedOperationReads.put(itemIndex, log.prepareRead(seqNo, seqNo));
    }
  }

  /**
   * Stores the results of the next items in {@code write}, and adds their entries to {@code
   * entries}. Each entry carries the results that a retry could no longer compute after it.
   */
  void recordResults(PendingWrite write, WriteResolver.Resolved resolved, List<LogEntry> entries) {
    WriteResolver.CursorUpdate cursor = resolved.cursor();
    if (cursor != null) {
      entries.addAll(cursor.entries());
    }
    int entryIndex = 0;
    for (WriteResult result : resolved.results()) {
      int itemIndex = write.nextItemIndex++;
      write.knownResults[itemIndex] = result;
      String id = write.request.items().get(itemIndex).id();
      if (!(result instanceof WriteResult.Success success)
          || success.kind() == WriteResult.Kind.NOOP) {
        write.unwrittenItemIndices.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(itemIndex);
        continue;
      }
      List<Integer> unwritten = write.unwrittenItemIndices.remove(id);
      entryIndex = addJobRecords(resolved, entryIndex, entries);
      if (entryIndex < resolved.entries().size()
          && resolved.entries().get(entryIndex).itemIndex() == itemIndex) {
        LogEntry entry = resolved.entries().get(entryIndex++);
        entries.add(
            new LogEntry(
                entry.operation(),
                entry.requestId(),
                itemIndex,
                entry.existed(),
                unwritten == null ? List.of() : listUnwrittenItems(write, unwritten),
                write.request.getRequestTime()));
        write.firstSeqNo = Math.min(write.firstSeqNo, entry.operation().seqNo());
        write.writtenCount++;
        write.filteredSeqNo = entry.operation().seqNo();
      }
    }
    addJobRecords(resolved, entryIndex, entries);
    if (cursor != null) {
      write.knownResults[0] = cursor.firstResult();
    }
  }

  /** Adds the records of a job from {@code startIndex} on, and returns the index after them. */
  private static int addJobRecords(
      WriteResolver.Resolved resolved, int startIndex, List<LogEntry> entries) {
    int entryIndex = startIndex;
    while (entryIndex < resolved.entries().size()
        && JobRecordIds.isRecordId(resolved.entries().get(entryIndex).operation().id())) {
      entries.add(resolved.entries().get(entryIndex++));
    }
    return entryIndex;
  }

  private static List<UnwrittenItem> listUnwrittenItems(PendingWrite write, List<Integer> indices) {
    List<UnwrittenItem> items = new ArrayList<>(indices.size());
    for (int itemIndex : indices) {
      switch (requireNonNull(write.knownResults[itemIndex])) {
        case WriteResult.Failed(Failure failure) ->
            items.add(new UnwrittenItem(itemIndex, failure, 0, 0, 0));
        case WriteResult.Success noop when noop.kind() == WriteResult.Kind.NOOP ->
            items.add(
                new UnwrittenItem(
                    itemIndex, null, noop.version(), noop.seqNo(), noop.primaryTerm()));
        case WriteResult.Success _ -> {} // Another attempt has written the item since.
      }
    }
    return items;
  }

  private static WriteResult toResult(UnwrittenItem item) {
    return item.failure() != null
        ? new WriteResult.Failed(item.failure())
        : new WriteResult.Success(
            WriteResult.Kind.NOOP, item.version(), item.seqNo(), item.primaryTerm(), 0, 0, null);
  }
}
