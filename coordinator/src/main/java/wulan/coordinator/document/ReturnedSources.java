package wulan.coordinator.document;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteResult;
import wulan.coordinator.admission.Permit;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.index.IndexMetadata;

/**
 * The sources that the updates of one client request return. It bounds their memory, reads those
 * that a retry has not returned, and returns none after the client's authorization has ended. Data
 * loop only.
 */
final class ReturnedSources {
  private static final Failure REPLACED_SOURCE =
      new Failure(
          409,
          "version_conflict_engine_exception",
          "the update was executed, but a later write has replaced its [_source], which the primary no longer has");

  private final DispatchContext context;
  private final ClientWrite request;
  private final MemoryBudget.Reservation memory;
  private boolean hasSource;

  ReturnedSources(DispatchContext context, ClientWrite request) {
    this.context = context;
    this.memory = context.memory().responses.createReservation();
    this.request = request;
  }

  long getHeldBytes() {
    return memory.getHeldBytes();
  }

  private void addSource(byte[] source) {
    hasSource = true;
    memory.adjustBytes(source.length);
  }

  /**
   * Returns the limit for a node that executes {@code nodeItemCount} of the {@code roundItemCount}
   * updates with a source in one round. An executed update can no longer be rejected, so each node
   * gets its share in advance.
   *
   * @param freeBytes what is free in the budget of this node's responses
   * @param earlierBytes the size of the sources of earlier rounds
   * @param hasFirstItem whether the node executes the first of the round's updates
   */
  static WriteRequest.SourceLimit computeLimit(
      long freeBytes,
      long earlierBytes,
      long nodeItemCount,
      long roundItemCount,
      boolean hasFirstItem) {
    long maxBytes =
        Math.min(
            Math.max(0, ResponseBudget.getMaxResponseBytes() - earlierBytes),
            Math.max(freeBytes, MemoryBudget.UNCOUNTED_BYTES));
    return new WriteRequest.SourceLimit(
        maxBytes * nodeItemCount / roundItemCount,
        freeBytes > 0 && earlierBytes == 0 && hasFirstItem);
  }

  /**
   * Executes {@code readsByItemIndex}, stores each result as the substitute of its item in {@code
   * outcomes}, and then runs {@code onComplete}.
   */
  void readSubstitutes(
      Map<Integer, DocumentRead> readsByItemIndex, WriteOutcome[] outcomes, Runnable onComplete) {
    Callback<List<ReadOutcome>> callback =
        Callback.createCallback(
            readOutcomes -> {
              Iterator<ReadOutcome> remaining = readOutcomes.iterator();
              readsByItemIndex.forEach(
                  (i, read) ->
                      outcomes[i] =
                          replaceSource(
                              outcomes[i], createSubstitute(outcomes[i], read, remaining.next())));
              onComplete.run();
            },
            exception -> {
              WriteOutcome.SourceSubstitute unreadable =
                  new WriteOutcome.UnreadableDocument(exception.getFailure());
              readsByItemIndex
                  .keySet()
                  .forEach(i -> outcomes[i] = replaceSource(outcomes[i], unreadable));
              onComplete.run();
            });
    new ReadDispatch(
            context,
            context.scheduler().getNanos() + computeTimeoutNanos(),
            Permit.createUntracked(),
            callback)
        .startReads(List.copyOf(readsByItemIndex.values()));
  }

  /**
   * Returns {@code outcome}, whose result has {@code source}, with the parts that {@code index}
   * shows.
   */
  WriteOutcome acceptSource(WriteOutcome outcome, IndexMetadata index, byte[] source) {
    byte[] shownSource = applyMappingFilter(index, source);
    addSource(shownSource);
    return replaceSource(outcome, shownSource, null);
  }

  private static byte[] applyMappingFilter(IndexMetadata index, byte[] source) {
    return SourceFilter.parseMappingFilter(index.mapping().findSourceFilter()).filterSource(source);
  }

  /** A later version of the document is not the result of {@code update}, and is not returned. */
  private WriteOutcome.SourceSubstitute createSubstitute(
      WriteOutcome update, DocumentRead read, ReadOutcome outcome) {
    WriteResult.Success success = (WriteResult.Success) update.result();
    StoredDocument document = outcome.document();
    if (outcome.failure() != null) {
      return new WriteOutcome.UnreadableDocument(outcome.failure());
    } else if (document == null
        || document.seqNo() != success.seqNo()
        || document.version() != success.version()) {
      return new WriteOutcome.UnreadableDocument(REPLACED_SOURCE);
    }
    byte[] source =
        read.sourceFilter()
            .filterSource(
                applyMappingFilter(
                    requireNonNull(outcome.index()), requireNonNull(document.source())));
    addSource(source);
    return new WriteOutcome.CurrentDocument(document.seqNo(), document.primaryTerm(), source);
  }

  /**
   * Passes {@code outcomes} to {@code callback}, and releases the memory. A source is returned only
   * after a check of the authorization under the state lease.
   */
  void reportOutcomes(List<WriteOutcome> outcomes, Callback<List<WriteOutcome>> callback) {
    Callback<List<WriteOutcome>> releasing = callback.runBefore(memory::close);
    if (!hasSource) {
      releasing.onSuccess(outcomes);
    } else if (request.authorization().isCurrent()) {
      releasing.onSuccess(withholdSources(outcomes, findAuthorizationFailure()));
    } else {
      context
          .clusterView()
          .awaitLease(
              computeTimeoutNanos(),
              Callback.createCallback(
                  _ -> releasing.onSuccess(withholdSources(outcomes, findAuthorizationFailure())),
                  exception ->
                      releasing.onSuccess(withholdSources(outcomes, exception.getFailure()))));
    }
  }

  private @Nullable Failure findAuthorizationFailure() {
    return WriteDispatch.findAuthorizationFailure(request.authorization());
  }

  private long computeTimeoutNanos() {
    return Math.max(
        PrimaryDispatch.MIN_EXECUTION_NANOS,
        request.deadlineNanos() - context.scheduler().getNanos());
  }

  /** An executed item keeps its result. Returns {@code outcomes} if {@code refusal} is null. */
  private static List<WriteOutcome> withholdSources(
      List<WriteOutcome> outcomes, @Nullable Failure refusal) {
    return refusal == null
        ? outcomes
        : outcomes.stream()
            .map(
                outcome ->
                    outcome.result() instanceof WriteResult.Success success
                            && (success.source() != null || outcome.substitute() != null)
                        ? replaceSource(outcome, new WriteOutcome.UnreadableDocument(refusal))
                        : outcome)
            .toList();
  }

  private static WriteOutcome replaceSource(
      WriteOutcome outcome, WriteOutcome.SourceSubstitute substitute) {
    return replaceSource(outcome, null, substitute);
  }

  private static WriteOutcome replaceSource(
      WriteOutcome outcome,
      byte @Nullable [] source,
      WriteOutcome.@Nullable SourceSubstitute substitute) {
    WriteResult.Success success = (WriteResult.Success) outcome.result();
    return new WriteOutcome(
        outcome.index(),
        outcome.id(),
        new WriteResult.Success(
            success.kind(),
            success.version(),
            success.seqNo(),
            success.primaryTerm(),
            success.totalCopyCount(),
            success.successfulCopyCount(),
            source),
        substitute);
  }
}
