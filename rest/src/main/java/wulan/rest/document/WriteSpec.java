package wulan.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteItem.Condition;
import wulan.rest.http.RestRequest;
import wulan.runtime.Limit;
import wulan.runtime.LosslessUtf8;
import wulan.runtime.WulanException;

/**
 * One write while its parameters are being collected, from a URL, a bulk action line or an update
 * body. {@link #toWrite} checks that they are consistent.
 */
public final class WriteSpec {

  // OpenSearch's request classes have these values for "not set", and some clients send them.
  static final long UNSET_VERSION = -3;
  private static final long UNSET_SEQ_NO = -2;
  private static final long UNSET_PRIMARY_TERM = 0;

  /** The version that those classes give a create: the document must not exist. */
  private static final long ABSENT_VERSION = -4;

  /** Bounds the time that parsing a number takes. */
  private static final int MAX_NUMBER_LENGTH = 100;

  /** {@code index}, {@code create}, {@code update} or {@code delete}. */
  String operation;

  @Nullable String index;
  @Nullable String id;
  @Nullable String routing;
  boolean requireAlias;
  boolean docAsUpsert;

  /** What an update returns of the new source; null for nothing. */
  @Nullable SourceFilter sourceFilter;

  private String versionType = "internal";
  private boolean retriesOnConflict;
  private long version = UNSET_VERSION;
  private long ifSeqNo = UNSET_SEQ_NO;
  private long ifPrimaryTerm = UNSET_PRIMARY_TERM;

  WriteSpec(String operation) {
    this.operation = operation;
  }

  /**
   * Sets a parameter from its text; returns false if {@code name} is unknown. A bad value is a 400.
   */
  boolean setParameter(String name, String value) {
    switch (name) {
      case "routing" -> routing = value.isEmpty() ? null : LosslessUtf8.checkEncodable(name, value);
      case "version" -> version = parseLong(name, value);
      case "version_type" ->
          versionType =
              parseChoice(name, value, "internal", "external", "external_gt", "external_gte");
      case "if_seq_no" -> ifSeqNo = parseLong(name, value);
      case "if_primary_term" -> ifPrimaryTerm = parseLong(name, value);
      case "require_alias" ->
          requireAlias = !parseChoice(name, value, "true", "false", "").equals("false");
      case "op_type" -> {
        String opType =
            parseChoice(
                name,
                value.toLowerCase(Locale.ROOT),
                operation.equals("create")
                    ? new String[] {"create"}
                    : new String[] {"index", "create"});
        operation = operation.equals("index") ? opType : operation;
      }
      // An update is atomic on the primary, so it has no conflict to retry.
      case "retry_on_conflict" -> retriesOnConflict = parseLong(name, value) > 0;
      case "pipeline" -> {
        if (!value.equals("_none")) {
          throw WulanException.createIllegalArgument(
              "[pipeline] is not supported: there are no ingest pipelines");
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Reads those of {@code names} that the request has. */
  void readParameters(RestRequest request, List<String> names) {
    for (String name : names) {
      String value = request.getString(name);
      if (value != null) {
        setParameter(name, value);
      }
    }
  }

  /** Returns the write, or throws a 400. {@code body} is the source or the update body. */
  DocumentWrite toWrite(byte[] body) {
    boolean requiresAbsence = version == ABSENT_VERSION && versionType.equals("internal");
    if (requiresAbsence && (operation.equals("index") || operation.equals("create"))) {
      version = UNSET_VERSION;
    }
    WriteItem.Action action =
        switch (operation) {
          case "delete" -> new WriteItem.Delete();
          case "update" -> UpdateParser.parseUpdate(body, this);
          case "create" -> new WriteItem.Create(body);
          default -> requiresAbsence ? new WriteItem.Create(body) : new WriteItem.Index(body);
        };
    if (index == null) {
      throw WulanException.createValidationError("index is missing");
    }
    Condition condition = toCondition();
    if (condition instanceof WriteItem.IfSeqNo
        && action instanceof WriteItem.Update update
        && (retriesOnConflict || update.upsert() != null)) {
      throw WulanException.createValidationError(
          "compare and write operations can not be "
              + (retriesOnConflict ? "retried" : "used with upsert"));
    }
    checkId(condition);
    return new DocumentWrite(index, id, routing, action, condition, requireAlias);
  }

  private void checkId(Condition condition) {
    if (id == null) {
      if (operation.equals("update") || operation.equals("delete")) {
        throw WulanException.createValidationError("id is missing");
      }
      if (condition != Condition.NONE) {
        throw WulanException.createValidationError(
            "an id must be provided if version type or value are set");
      }
      return;
    }
    if (id.isEmpty()) {
      throw WulanException.createIllegalArgument("if _id is specified it must not be empty");
    }
    byte[] encodedId = id.getBytes(UTF_8);
    if (encodedId.length > Limit.ID_BYTES.getCount()) {
      throw WulanException.createValidationError(
          "id ["
              + id.substring(0, Math.min(id.length(), Limit.ID_BYTES.getCount()))
              + "] is too long, must be no longer than "
              + Limit.ID_BYTES.getCount()
              + " bytes but was: "
              + encodedId.length
              + "; the limit is "
              + Limit.ID_BYTES);
    }
    LosslessUtf8.checkEncodable("_id", id);
  }

  private Condition toCondition() {
    boolean external = !versionType.equals("internal");
    boolean compareAndSet = ifSeqNo != UNSET_SEQ_NO || ifPrimaryTerm != UNSET_PRIMARY_TERM;
    if (!external && !compareAndSet && version == UNSET_VERSION) {
      return Condition.NONE;
    }
    String problem = null;
    if (operation.equals("create")) {
      problem =
          external
              ? "create operations only support internal versioning. use index instead"
              : compareAndSet
                  ? "create operations do not support compare and set. use index instead"
                  : "create operations do not support explicit versions. use index instead";
    } else if (version != UNSET_VERSION && !external) {
      problem =
          "internal versioning can not be used for optimistic concurrency control. Please use `if_seq_no` and `if_primary_term` instead";
    } else if (external && compareAndSet) {
      problem = "compare and write operations can not use versioning";
    } else if (external && version < 0) {
      problem =
          "illegal version value ["
              + (version == UNSET_VERSION ? "none" : version)
              + "] for version type ["
              + versionType
              + "]";
    } else if (compareAndSet && (ifSeqNo < 0 || ifPrimaryTerm < 1)) {
      problem = "if_seq_no must be at least 0 and if_primary_term at least 1, and both must be set";
    }
    if (problem != null) {
      throw WulanException.createValidationError(problem);
    }
    return external
        ? new WriteItem.ExternalVersion(version, versionType.equals("external_gte"))
        : new WriteItem.IfSeqNo(ifSeqNo, ifPrimaryTerm);
  }

  /**
   * Also accepts an integer in the notation of a decimal, such as {@code 5.0} or {@code 1.7e12}.
   */
  public static long parseLong(String name, String value) {
    try {
      if (value.length() <= MAX_NUMBER_LENGTH) {
        return new BigDecimal(value).longValueExact();
      }
    } catch (NumberFormatException | ArithmeticException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument(
        "Failed to parse integer parameter [" + name + "] with value [" + value + "]");
  }

  public static String parseChoice(String name, String value, String... choices) {
    if (!Arrays.asList(choices).contains(value)) {
      throw WulanException.createIllegalArgument(
          "parameter ["
              + name
              + "] must be one of "
              + Arrays.toString(choices)
              + ", but was ["
              + value
              + "]");
    }
    return value;
  }
}
