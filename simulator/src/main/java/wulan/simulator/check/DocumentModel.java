package wulan.simulator.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.Operation;
import wulan.runtime.Json;

/** The sequential specification of one document, written independently of the primary's code. */
final class DocumentModel {
  /** What a write does to the current document. */
  sealed interface Effect {}

  /** A new operation; {@code source} is null for a delete. */
  record Written(
      WriteResult.Kind kind, long version, long externalVersion, @Nullable JsonNode source)
      implements Effect {}

  /** An update that changes nothing. */
  record Unchanged() implements Effect {}

  /** A version conflict (409) or a missing document (404). */
  record Refused(int status) implements Effect {}

  private DocumentModel() {}

  /** {@code latest} is the last operation on the document, or null. */
  static Effect computeEffect(WriteItem item, @Nullable Operation latest) {
    ObjectNode live = latest == null ? null : parseSource(latest.source());
    long previousVersion = latest == null ? 0 : latest.version();
    long previousExternal = latest == null ? -1 : latest.externalVersion();
    long version = previousVersion + 1;
    long externalVersion = previousExternal;
    boolean repeated = false;
    if (item.condition() instanceof WriteItem.ExternalVersion external) {
      externalVersion = external.version();
      repeated =
          latest != null
              && externalVersion == previousExternal
              && (previousExternal == previousVersion || latest.externalWrite());
      version = repeated ? previousVersion : Math.max(version, externalVersion);
    }
    boolean versioned = item.condition() instanceof WriteItem.ExternalVersion;
    boolean missing =
        live == null && item.action() instanceof WriteItem.Update update && update.upsert() == null;
    boolean conditionHolds =
        switch (item.condition()) {
          case WriteItem.Unconditional _ -> true;
          case WriteItem.IfSeqNo(long seqNo, long term) ->
              latest != null
                  && live != null
                  && latest.seqNo() == seqNo
                  && latest.primaryTerm() == term;
          case WriteItem.Copied _, WriteItem.Merged _, WriteItem.AdvanceCursor _ ->
              throw new IllegalArgumentException("no client sends " + item);
          case WriteItem.ExternalVersion external ->
              externalVersion > previousExternal || (repeated && external.allowEqual());
        };
    if (item.condition() instanceof WriteItem.ExternalVersion external
        && latest != null
        && previousExternal < 0
        && externalVersion < previousVersion + (external.allowEqual() ? 0 : 1)) {
      return new Refused(400);
    } else if (missing && (conditionHolds || !versioned)) {
      return new Refused(404);
    } else if (!conditionHolds) {
      return new Refused(409);
    }
    WriteResult.Kind kind = live == null ? WriteResult.Kind.CREATED : WriteResult.Kind.UPDATED;
    return switch (item.action()) {
      case WriteItem.Index(byte[] source) ->
          new Written(kind, version, externalVersion, parseSource(source));
      case WriteItem.Create(byte[] source) ->
          live == null
              ? new Written(kind, version, externalVersion, parseSource(source))
              : new Refused(409);
      case WriteItem.Delete _ ->
          new Written(
              live == null ? WriteResult.Kind.NOT_FOUND : WriteResult.Kind.DELETED,
              version,
              externalVersion,
              null);
      case WriteItem.Update update when live != null -> {
        ObjectNode merged = live.deepCopy().setAll(parseSource(update.partial()));
        yield update.detectNoop() && !versioned && merged.equals(live)
            ? new Unchanged()
            : new Written(kind, version, externalVersion, merged);
      }
      case WriteItem.Update update ->
          new Written(kind, version, externalVersion, parseSource(update.upsert()));
    };
  }

  static @Nullable ObjectNode parseSource(byte @Nullable [] source) {
    return source == null ? null : (ObjectNode) Json.parseJson(source);
  }
}
