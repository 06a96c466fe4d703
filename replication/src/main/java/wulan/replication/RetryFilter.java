package wulan.replication;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.log.RequestTable;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.ShardId;

/** Makes the attempts of one request take effect at most once on a primary. Data loop only. */
final class RetryFilter {
  private static final int MAX_ANSWERED_REQUESTS = 1024;

  private final ShardId shardId;
  private final ShardLog log;

  /**
   * The latest attempt of requests that were answered without writing every item. The log cannot
   * stop a delayed earlier attempt from writing an item that the client saw fail.
   */
  private final LinkedHashMap<Long, Integer> answeredAttempts = new LinkedHashMap<>();

  RetryFilter(ShardId shardId, ShardLog log) {
    this.shardId = shardId;
    this.log = log;
  }

  void recordAnswer(PendingWrite write) {
    answeredAttempts.merge(write.requestId, write.request.attempt(), Math::max);
    if (answeredAttempts.size() > MAX_ANSWERED_REQUESTS) {
      answeredAttempts.pollFirstEntry();
    }
  }

  /**
   * Fills in the results of the items that the log already has. Returns null if the other items can
   * be executed, and otherwise the outcome of the attempt.
   */
  WriteResponse.@Nullable Outcome filterAttempt(PendingWrite write, long nowNanos) {
    Integer answeredAttempt =
        answeredAttempts.isEmpty() ? null : answeredAttempts.get(write.requestId);
    if (answeredAttempt != null && answeredAttempt >= write.request.attempt()) {
      return new WriteResponse.Unknown(
          ShardFailures.createUnknownOutcome(
              shardId, "attempt " + answeredAttempt + " was already answered"));
    }
    RequestTable requests = log.getRequests();
    List<RequestTable.Match> matches = requests.findMatches(write.requestId);
    List<WriteItem> items = write.request.items();
    if (write.request.retry()
        && matches.size() < items.size()
        && write.request.knownCommitPoint() < requests.getHorizon()) {
      return new WriteResponse.RetryUnverified(
          requests.getHorizon(), nowNanos - requests.getHorizonNanos());
    }
    if (matches.isEmpty()) {
      return null;
    }
    for (RequestTable.Match match : matches) {
      write.knownResults[match.itemIndex()] =
          new WriteResult.Success(
              WriteResolver.getResultKind(items.get(match.itemIndex()), match.existed()),
              match.version(),
              match.seqNo(),
              log.getTerms().getTerm(match.seqNo()),
              0,
              0,
              null);
    }
    failSupersededItems(write);
    return null;
  }

  /** An item that wrote nothing cannot run again after a later item of the same ID has written. */
  private void failSupersededItems(PendingWrite write) {
    Set<String> writtenIds = new HashSet<>();
    for (int itemIndex = write.knownResults.length - 1; itemIndex >= 0; itemIndex--) {
      String id = write.request.items().get(itemIndex).id();
      if (write.knownResults[itemIndex] instanceof WriteResult.Success) {
        writtenIds.add(id);
      } else if (write.knownResults[itemIndex] == null && writtenIds.contains(id)) {
        write.knownResults[itemIndex] =
            new WriteResult.Failed(
                ShardFailures.createUnknownOutcome(
                    shardId, "the result for [" + id + "] was lost in a failover"));
      }
    }
  }
}
