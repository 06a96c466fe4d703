package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.RequestAuthorization;
import wulan.api.query.Query;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.codec.RecordTrees;
import wulan.state.MasterClient;
import wulan.state.index.IndexResolver;
import wulan.state.job.IndexSwap;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;

/** Plans the job of a client's request and submits it to the master. Data loop only. */
record JobStarter(JobContext context, OutcomeWaiters waiters) {
  /** Every node receives the definition, with its query. */
  private static final int MAX_QUERY_BYTES = 4 << 20;

  /** See {@link JobService#startJob}. */
  void startJob(
      JobParameters parameters,
      double rate,
      boolean detached,
      RequestAuthorization authorization,
      Callback<Job> callback) {
    int queryBytes =
        RecordCodec.getCodec(Query.class)
            .encodeValue(parameters.query(), FormatVersions.getLatest())
            .length;
    if (queryBytes > MAX_QUERY_BYTES) {
      callback.onFailure(
          WulanException.createIllegalArgument(
              "the [query] of a job must have at most %d bytes, but had %d; divide it into several requests"
                  .formatted(MAX_QUERY_BYTES, queryBytes)));
      return;
    }

    long startMillis = context.scheduler().getWallMillis();
    long startNanos = context.scheduler().getNanos();
    Consumer<@Nullable Failure> endAtOnce =
        failure -> {
          JobSummary summary =
              JobSummary.createEmpty(
                  parameters, Nanos.toMillis(context.scheduler().getNanos() - startNanos), failure);
          Job job =
              new Job(
                  createHeader(parameters, null, startMillis, detached, null),
                  null,
                  null,
                  0,
                  rate,
                  false,
                  EncodedMessage.encodeMessage(summary));
          if (detached) {
            submitJob(job, callback);
          } else {
            callback.onSuccess(job);
          }
        };
    Callback<Job> submitted =
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              // The master has refused the job, and this node now knows that its index is replaced
              // or deleted.
              if (failure.hasType(JobRequest.INDEX_REPLACED)
                  || failure.hasType(IndexResolver.INDEX_NOT_FOUND)) {
                startJob(parameters, rate, detached, authorization, callback);
              } else {
                callback.onFailure(failure);
              }
            });
    new JobPlanner(
            context,
            parameters,
            authorization,
            Callback.createCallback(
                definition -> {
                  if (definition.streams().isEmpty()) {
                    endAtOnce.accept(null);
                  } else {
                    submitJob(
                        Job.createJob(
                            createHeader(
                                parameters,
                                definition,
                                startMillis,
                                detached,
                                findCredential(authorization)),
                            definition,
                            rate),
                        submitted);
                  }
                },
                failure -> {
                  if (failure.hasType("security_exception")) {
                    callback.onFailure(failure);
                  } else {
                    endAtOnce.accept(failure.getFailure());
                  }
                }))
        .planJob();
  }

  private void submitJob(Job job, Callback<Job> callback) {
    boolean detached = job.header().detached();
    Callback<Object> started;
    if (detached) {
      started = callback.onResult(_ -> callback.onSuccess(job));
    } else {
      waiters.addWaiter(job, callback);
      started =
          Callback.createCallback(
              _ -> waiters.markStarted(job, context.clusterView().getState()),
              failure -> waiters.failWaiter(job, failure));
    }
    context
        .masterClient()
        .submitRequest(
            new JobRequest.Start(job),
            detached ? MasterClient.Completion.VISIBLE : MasterClient.Completion.APPLIED_LOCALLY,
            JobContext.CALL_TIMEOUT_NANOS,
            Callback.createCallback(
                started::onSuccess,
                failure -> {
                  if (failure.hasType(MasterClient.NOT_ACKNOWLEDGED)) {
                    started.onSuccess(job);
                  } else if (failure.getKind() == FailureKind.UNAVAILABLE
                      && !failure.hasType(JobRequest.INDEX_REPLACED)) {
                    started.onFailure(
                        new Failure(
                                Failure.CONTINUING_STATUS,
                                ShardFailures.UNKNOWN_OUTCOME,
                                "no master has confirmed task ["
                                    + job.formatTaskId()
                                    + "], which may or may not start")
                            .withCause(failure.getFailure())
                            .toException());
                  } else {
                    started.onFailure(failure);
                  }
                }));
  }

  private Job.Header createHeader(
      JobParameters parameters,
      @Nullable DocumentJob definition,
      long startMillis,
      boolean detached,
      Job.@Nullable CredentialId credential) {
    String sources = parameters.scope().toIndexExpression();
    record Names(String action, String description, String target) {}
    Names names =
        switch (parameters.action()) {
          case JobAction.Delete _ ->
              new Names("delete/byquery", "delete-by-query [" + sources + "]", sources);
          case JobAction.Update _ ->
              new Names("update/byquery", "update-by-query [" + sources + "]", sources);
          case JobAction.Copy copy ->
              new Names(
                  "reindex",
                  "reindex from [%s] to [%s]".formatted(sources, copy.destination()),
                  copy.destination());
          case JobAction.Mirror mirror ->
              new Names(
                  "reindex",
                  "reindex from [%s] to [%s], then swap alias [%s]"
                      .formatted(sources, mirror.destination(), mirror.alias()),
                  mirror.destination());
        };
    return new Job.Header(
        Ids.generateId(context.scheduler().getRandom()),
        context.localNodeId(),
        "indices:data/write/" + names.action(),
        names.description(),
        names.target(),
        startMillis,
        detached,
        definition == null ? List.of() : definition.listWrittenIndices(),
        definition != null && parameters.action() instanceof JobAction.Mirror mirror
            ? new Job.Swap(
                mirror.alias(),
                definition.streams().getFirst().shardId().index(),
                requireNonNull(definition.destination()))
            : null,
        credential,
        definition == null ? List.of() : listReadIndices(definition),
        definition == null
            ? 0
            : RecordTrees.estimateBytes(List.of(parameters, definition.aliasFilters())));
  }

  /**
   * The plan has just checked that each source which is replaced now was so when it was resolved.
   */
  private List<IndexUuid> listReadIndices(DocumentJob definition) {
    return definition.parameters().action() instanceof JobAction.Copy
        ? definition.streams().stream()
            .map(stream -> stream.shardId().index())
            .distinct()
            .filter(
                uuid -> !IndexSwap.hasPhase(context.requireIndex(uuid), IndexSwap.Phase.REPLACED))
            .toList()
        : List.of();
  }

  /** The plan has just checked the client's secret. The master refuses an outdated result. */
  private Job.@Nullable CredentialId findCredential(RequestAuthorization authorization) {
    return Job.CredentialId.findInState(
        context.clusterView().getState(), authorization.findCredentialName());
  }
}
