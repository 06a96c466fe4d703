package wulan.simulator.check;

import static wulan.simulator.check.Checks.checkCondition;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.Failure;
import wulan.simulator.history.ClientCall;
import wulan.simulator.history.GetCall;
import wulan.simulator.history.WriteCall;

/**
 * Checks the writes and gets of one document (P1, P4). The committed operations fix the order of
 * the writes, so no search is needed: position {@code n} is the state after {@code n} operations,
 * and each call, in the order of its start, takes the earliest position that explains its result
 * and is not before that of any call that ended earlier.
 */
final class LinearizabilityChecker {
  private final ShardHistory history;
  private final List<Operation> operations;
  private final Map<ClientCall, Integer> positions = new LinkedHashMap<>();

  LinearizabilityChecker(ShardHistory history, String id) {
    this.history = history;
    this.operations =
        history.getOperations().stream().filter(operation -> operation.id().equals(id)).toList();
  }

  /** {@code calls} are all writes and gets of the document, in the order of their start. */
  void checkCalls(List<ClientCall> calls) {
    for (ClientCall call : calls) {
      int minPosition = computeMinPosition(call);
      int position =
          call instanceof WriteCall write
              ? linearizeWrite(write, minPosition)
              : linearizeGet((GetCall) call, minPosition);
      positions.put(call, position);
    }
  }

  private int computeMinPosition(ClientCall call) {
    int minPosition = 0;
    for (Map.Entry<ClientCall, Integer> earlier : positions.entrySet()) {
      long endTick = earlier.getKey().getEndTick();
      if (endTick < call.getStartTick()
          || (endTick != ClientCall.NEVER
              && call instanceof WriteCall write
              && write.getPredecessor() == earlier.getKey())) {
        minPosition = Math.max(minPosition, earlier.getValue());
      }
    }
    return minPosition;
  }

  private int linearizeGet(GetCall get, int minPosition) {
    StoredDocument document = get.getDocument();
    return findPosition(
        get,
        minPosition,
        latest ->
            document == null
                ? latest == null || latest.isDelete()
                : latest != null
                    && latest.seqNo() == document.seqNo()
                    && latest.primaryTerm() == document.primaryTerm()
                    && latest.version() == document.version()
                    && Arrays.equals(latest.source(), document.source()));
  }

  private int linearizeWrite(WriteCall write, int minPosition) {
    for (int index = 0; index < operations.size(); index++) {
      if (write.getToken().equals(operations.get(index).routing())) {
        checkAppliedWrite(write, index, minPosition);
        return index + 1;
      }
    }
    return switch (write.getResult()) {
      case WriteResult.Success success when success.kind() == WriteResult.Kind.NOOP ->
          findPosition(
              write,
              minPosition,
              latest ->
                  latest != null
                      && latest.seqNo() == success.seqNo()
                      && latest.primaryTerm() == success.primaryTerm()
                      && DocumentModel.computeEffect(write.getItem(), latest)
                          instanceof DocumentModel.Unchanged);
      case WriteResult.Success success -> {
        checkCondition(
            history.isAbandoned() && success.seqNo() >= history.getOperations().size(),
            () -> describeViolation("P1: an acknowledged write is lost", write));
        yield operations.size() + 1;
      }
      case WriteResult.Failed(Failure failure)
          when failure.status() == 409
              || failure.status() == 404
              || failure.reason().contains("without an external version") ->
          findPosition(
              write,
              minPosition,
              latest ->
                  DocumentModel.computeEffect(write.getItem(), latest)
                      .equals(new DocumentModel.Refused(failure.status())));
      case null, default -> minPosition;
    };
  }

  private void checkAppliedWrite(WriteCall write, int index, int minPosition) {
    Operation operation = operations.get(index);
    checkCondition(
        index >= minPosition,
        () ->
            describeViolation(
                "P4: a write is ordered before a call that ended before it began", write));
    DocumentModel.Effect effect = DocumentModel.computeEffect(write.getItem(), getLatest(index));
    if (!(effect instanceof DocumentModel.Written written
        && written.version() == operation.version()
        && written.externalVersion() == operation.externalVersion()
        && operation.externalWrite()
            == (write.getItem().condition() instanceof WriteItem.ExternalVersion
                && written.version() > written.externalVersion())
        && Objects.equals(written.source(), DocumentModel.parseSource(operation.source())))) {
      throw new AssertionError(describeViolation("the model expects " + effect, write));
    }
    WriteResult result = write.getResult();
    checkCondition(
        !(result instanceof WriteResult.Failed),
        () -> describeViolation("a write that was reported as failed was applied", write));
    if (result instanceof WriteResult.Success success) {
      checkCondition(
          success.kind() == written.kind()
              && success.version() == operation.version()
              && success.seqNo() == operation.seqNo()
              && success.primaryTerm() == operation.primaryTerm(),
          () -> describeViolation("the response differs from the applied operation", write));
    }
  }

  /** After accepted data loss, a call may have seen an operation that no store had applied yet. */
  private int findPosition(
      ClientCall call, int minPosition, Predicate<@Nullable Operation> explainsResult) {
    for (int position = minPosition; position <= operations.size(); position++) {
      if (explainsResult.test(getLatest(position))) {
        return position;
      }
    }
    checkCondition(
        history.isAbandoned(),
        () ->
            describeViolation(
                "P4: a stale or uncommitted value was seen; expected position "
                    + minPosition
                    + " or later",
                call));
    return operations.size() + 1;
  }

  private @Nullable Operation getLatest(int position) {
    return position == 0 ? null : operations.get(position - 1);
  }

  private String describeViolation(String problem, ClientCall call) {
    return problem
        + ": "
        + call
        + "\n  committed operations:"
        + operations.stream()
            .map(operation -> "\n    " + ShardHistory.describeOperation(operation))
            .collect(Collectors.joining());
  }
}
