package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.SummaryRequest;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;

/**
 * The steps of a live reindex on its owner. It copies the source, and then the operations since,
 * until a pass is short. Then the source holds its writes, the last ones are copied, and the alias
 * moves. An attempt that a fault interrupts is made again. Data loop only.
 */
final class AliasSwapper {
  /** Writes are held once a pass takes less than this, plus a margin for each pass that did not. */
  private static final long SHORT_PASS_NANOS = Nanos.ofMillis(200);

  private static final long PASS_MARGIN_NANOS = Nanos.ofMillis(10);

  /** The margin is at least this part of the pass, so that a long plateau needs few passes. */
  private static final int PASS_MARGIN_DIVISOR = 20;

  private static final long MAX_SHORT_PASS_NANOS = Nanos.ofSeconds(2);
  private static final long RETRY_DELAY_NANOS = Nanos.ofSeconds(1);
  private static final long COUNT_TIMEOUT_NANOS = Nanos.ofSeconds(1);

  private final JobContext context;
  private final Job job;
  private final Job.Swap swap;
  private final StreamScheduler streams;
  private String phase = "copying";
  private long shortPassNanos = SHORT_PASS_NANOS;

  AliasSwapper(JobContext context, Job job, StreamScheduler streams) {
    this.context = context;
    this.job = job;
    this.swap = requireNonNull(job.header().swap());
    this.streams = streams;
  }

  String getPhase() {
    return phase;
  }

  boolean hasMovedAlias() {
    return findSwap(Phase.OPENING) != null;
  }

  /** Succeeds once the destination can be opened, or once the job has ended without a swap. */
  void swapAlias(Callback<Unit> callback) {
    runStep(
        this::checkDestination,
        callback.onResult(
            _ ->
                streams.runPass(
                    StreamScheduler.Pass.DOCUMENTS,
                    callback.onResult(_ -> followSource(callback)))));
  }

  /**
   * Waits until no node can resolve the alias to the source. A read through such a node would miss
   * a write to the destination. The job must not end before that, whatever its timeout.
   */
  void awaitOpening(Callback<Unit> callback) {
    phase = "swapping";
    long version = requireNonNull(findSwap(Phase.OPENING)).version();
    streams.retrier.<ClusterState>runStep(
        reply ->
            context
                .masterClient()
                .awaitAcknowledgement(version, JobContext.CALL_TIMEOUT_NANOS, reply),
        () -> false,
        Callback.createCallback(
            // A resumed job still has to read its counts, but writes wait, so it tries briefly.
            _ ->
                streams.loadCursors(
                    COUNT_TIMEOUT_NANOS,
                    Callback.createCallback(
                        callback::onSuccess, _ -> callback.onSuccess(Unit.INSTANCE))),
            _ -> scheduleRetry(() -> continueAfterAttempt(callback))));
  }

  /** The destination must have reached its terms, and must hold nothing but this job's writes. */
  private void checkDestination(Callback<Unit> callback) {
    IndexMetadata destination = context.requireIndex(swap.destination());
    long minTerm = requireNonNull(destination.swap()).minPrimaryTerm();
    ClusterState state = context.clusterView().getState();
    if (requireNonNull(state.getIndex(swap.destination())).shards().stream()
        .anyMatch(shard -> shard.primaryTerm() < minTerm)) {
      throw WulanException.createRejection(
          "a primary shard of [" + destination.name() + "] is not active");
    }
    summarizeIndex(
        swap.destination(),
        JobContext.continueWith(
            callback,
            summaries -> {
              if (summaries.values().stream()
                  .anyMatch(shard -> shard.lastSeqNo() >= 0 && shard.cursors().isEmpty())) {
                throw createUsedDestinationFailure(destination);
              }
              callback.onSuccess(Unit.INSTANCE);
            }));
  }

  private static WulanException createUsedDestinationFailure(IndexMetadata destination) {
    return WulanException.createIllegalArgument(
        "[swap_alias] needs a destination that has never been written to, but ["
            + destination.name()
            + "] has; delete it and create it again");
  }

  private void followSource(Callback<Unit> callback) {
    phase = "following";
    // This waits for the lease of a node that has just failed now, and not while writes are held.
    runStep(
        this::prepareHold,
        callback.onResult(
            _ -> {
              long startNanos = context.scheduler().getNanos();
              streams.runPass(
                  StreamScheduler.Pass.TAIL,
                  callback.onResult(
                      _ -> {
                        long passNanos = context.scheduler().getNanos() - startNanos;
                        if (streams.isEnded()) {
                          callback.onSuccess(Unit.INSTANCE);
                        } else if (passNanos <= shortPassNanos) {
                          attemptSwap(callback);
                        } else {
                          raiseShortPassLimit(passNanos);
                          followSource(callback);
                        }
                      }));
            }));
  }

  private void raiseShortPassLimit(long passNanos) {
    long marginNanos =
        Math.max(
            PASS_MARGIN_NANOS, Math.min(passNanos, MAX_SHORT_PASS_NANOS) / PASS_MARGIN_DIVISOR);
    shortPassNanos = Math.min(MAX_SHORT_PASS_NANOS, shortPassNanos + marginNanos);
  }

  private void prepareHold(Callback<Unit> callback) {
    ClusterState state = context.clusterView().getState();
    Job user = findUserOfSource(state);
    if (streams.isEnded()) {
      callback.onSuccess(Unit.INSTANCE);
    } else if (user != null) {
      throw WulanException.createRejection(
          "task [" + user.formatTaskId() + "] still reads or writes the source");
    } else {
      context
          .masterClient()
          .awaitAcknowledgement(
              state.version(),
              JobContext.CALL_TIMEOUT_NANOS,
              callback.onResult(_ -> refreshIndices(callback)));
    }
  }

  /** A reindex from the source would go on copying an index that gets no more edits. */
  private @Nullable Job findUserOfSource(ClusterState state) {
    Job user = state.jobs().findUser(swap.source());
    // A job that began in format version 4 names its sources only in its definition.
    return user != null
        ? user
        : state.jobs().running().values().stream()
            .filter(other -> other.header().swap() == null)
            .filter(
                other ->
                    context.getDefinition(other).streams().stream()
                        .anyMatch(stream -> stream.shardId().index().equals(swap.source())))
            .findFirst()
            .orElse(null);
  }

  private void attemptSwap(Callback<Unit> callback) {
    phase = "swapping";
    Callback<ClusterState> attempt =
        Callback.createCallback(
            _ -> continueAfterAttempt(callback),
            failure -> {
              if (failure.getFailure().isRetryable()) {
                continueAfterAttempt(callback);
              } else {
                callback.onFailure(failure);
              }
            });
    submitRequest(
        new JobRequest.HoldWrites(job.getId()),
        attempt.onResult(
            state -> {
              IndexSwap hold = findSwap(Phase.HELD);
              if (hold == null) {
                attempt.onSuccess(state);
              } else {
                streams.runPass(
                    StreamScheduler.Pass.DRAIN, attempt.onResult(_ -> moveAlias(hold, attempt)));
              }
            }));
  }

  private void continueAfterAttempt(Callback<Unit> callback) {
    if (hasMovedAlias()) {
      awaitOpening(callback);
    } else {
      scheduleRetry(() -> followSource(callback));
    }
  }

  /** The source is drained. Equal counts are a last check that the copy is exact. */
  private void moveAlias(IndexSwap hold, Callback<ClusterState> callback) {
    BiConsumer<Long, Long> compareCounts =
        (sourceCount, destinationCount) -> {
          if (sourceCount.equals(destinationCount)) {
            submitRequest(new JobRequest.MoveAlias(job.getId(), hold.version()), callback);
            return;
          }
          // The answer brings this node's state up to date. A lifted hold explains the difference.
          submitRequest(
              new JobRequest.HoldWrites(job.getId()),
              callback.onResult(
                  state -> {
                    if (hold.equals(findSwap(Phase.HELD))) {
                      callback.onFailure(
                          new WulanException(
                              409,
                              "illegal_state_exception",
                              "the source has %d documents and the destination %d; the alias was not moved"
                                  .formatted(sourceCount, destinationCount)));
                    } else {
                      callback.onSuccess(state);
                    }
                  }));
        };
    if (streams.isEnded()) {
      callback.onSuccess(context.clusterView().getState());
      return;
    }
    refreshIndices(
        callback.onResult(
            _ ->
                ShardCalls.summarizeShards(
                    context,
                    listBothShards(),
                    job.getId(),
                    JobContext.continueWith(
                        callback,
                        summaries -> {
                          streams.checkIndices();
                          checkDroppedFields();
                          compareCounts.accept(
                              countDocuments(summaries, swap.source()),
                              countDocuments(summaries, swap.destination()));
                        }))));
  }

  /** The master lifts the hold if a filter changes after the state that this check has seen. */
  private void checkDroppedFields() {
    JobAction.Mirror mirror = (JobAction.Mirror) context.getDefinition(job).parameters().action();
    DroppedFields.checkAliases(
        context.requireIndex(swap.source()),
        mirror.sourceFilter(),
        context.searches()::parseAliasFilter);
  }

  private static long countDocuments(
      Map<ShardId, SummaryRequest.Summary> summaries, IndexUuid index) {
    return summaries.entrySet().stream()
        .filter(entry -> entry.getKey().index().equals(index))
        .mapToLong(entry -> entry.getValue().documentCount())
        .sum();
  }

  private void refreshIndices(Callback<Unit> callback) {
    context.documents().refreshShardsById(listBothShards(), callback);
  }

  private List<ShardId> listBothShards() {
    ClusterState state = context.clusterView().getState();
    return Stream.of(swap.source(), swap.destination())
        .flatMap(index -> ShardCalls.listShards(state, index).stream())
        .toList();
  }

  private void summarizeIndex(
      IndexUuid index, Callback<Map<ShardId, SummaryRequest.Summary>> callback) {
    ShardCalls.summarizeShards(
        context,
        ShardCalls.listShards(context.clusterView().getState(), index),
        job.getId(),
        callback);
  }

  private void runStep(Consumer<Callback<Unit>> step, Callback<Unit> callback) {
    streams.retrier.runStep(step, streams::isCancelled, callback);
  }

  private void scheduleRetry(Runnable step) {
    context.scheduler().scheduleTask(RETRY_DELAY_NANOS, step);
  }

  /** Repeats the request until the applied state shows whether it has taken effect. */
  private void submitRequest(JobRequest request, Callback<ClusterState> callback) {
    streams.retrier.<ClusterState>runStep(
        reply ->
            context
                .masterClient()
                .submitRequest(
                    request,
                    MasterClient.Completion.APPLIED_LOCALLY,
                    JobContext.CALL_TIMEOUT_NANOS,
                    reply),
        () -> false,
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              if (failure.getFailure().isRetryable()) {
                submitRequest(request, callback);
              } else {
                callback.onFailure(failure);
              }
            }));
  }

  private @Nullable IndexSwap findSwap(Phase expectedPhase) {
    IndexState index = IndexSwap.findIndex(context.clusterView().getState(), job, expectedPhase);
    return index == null ? null : index.metadata().swap();
  }
}
