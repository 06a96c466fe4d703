package wulan.rest.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.Units;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;

/** One HTTP request. Path variables and query parameters share one namespace, percent-decoded. */
public final class RestRequest {
  private static final Pattern EMPTY_BODY =
      Pattern.compile("\\s*+(?:\\{\\s*+}|\\[\\s*+]|null|\"\")?\\s*+");

  // The heap of a text that an item repeats. An ordinary URL or index name is not counted.
  private static final int BYTES_PER_CHARACTER = 8;
  private static final int BYTES_PER_LIST_ELEMENT = 64;
  private static final int UNCOUNTED_PARAMETER_BYTES = 1024;

  private final String method;
  private final String path;
  private final Map<String, String> parameters;
  private final List<String> unreadParameters;
  private final byte[] body;
  private final Authorizer authorizer;
  private final BooleanSupplier cancelled;
  private boolean bodyRead;
  private @Nullable String firstIndex;
  private String auditDetail = "";
  private String opaqueId = "";
  private long leaseWaitNanos;
  private LongConsumer heapReserver = _ -> {};

  public RestRequest(
      String method,
      String path,
      Map<String, String> parameters,
      byte[] body,
      Authorizer authorizer,
      BooleanSupplier cancelled) {
    this.method = method;
    this.path = path;
    this.parameters = parameters;
    this.unreadParameters = new ArrayList<>(parameters.keySet());
    // A client whose GET cannot have a body sends it as a parameter.
    String source = body.length == 0 && method.equals("GET") ? parameters.get("source") : null;
    if (source != null) {
      unreadParameters.removeAll(List.of("source", "source_content_type"));
    }
    this.body = source == null ? body : source.getBytes(UTF_8);
    this.authorizer = authorizer;
    this.cancelled = cancelled;
  }

  /**
   * Returns the failure that ends a request whose client has disconnected. Only the metrics show
   * its status.
   */
  public static WulanException createCancellation() {
    return new WulanException(499, "task_cancelled_exception", "the client closed the connection");
  }

  /**
   * Returns whether the client has disconnected. Waits end then; changes still complete.
   * Thread-safe.
   */
  public boolean isCancelled() {
    return cancelled.getAsBoolean();
  }

  /** Names the index toward whose share of memory the request counts, if the path can lack it. */
  public void setFirstIndex(String index) {
    firstIndex = index;
  }

  /** Returns the index expression that the request counts toward; empty if it has none. */
  String getFirstIndex() {
    return firstIndex != null ? firstIndex : parameters.getOrDefault("index", "");
  }

  /**
   * Has the audit log record the request, with {@code detail}, which holds no secret and no
   * document's value.
   */
  public void setAuditDetail(String detail) {
    auditDetail = detail;
  }

  String getAuditDetail() {
    return auditDetail;
  }

  /** Returns the header {@code X-Opaque-Id}, or an empty text. */
  public String getOpaqueId() {
    return opaqueId;
  }

  public RestRequest withOpaqueId(String id) {
    opaqueId = id;
    return this;
  }

  /** Returns how long the {@link LeaseGate} has delayed this request. */
  public long getLeaseWaitNanos() {
    return leaseWaitNanos;
  }

  public RestRequest withLeaseWaitNanos(long nanos) {
    leaseWaitNanos = nanos;
    return this;
  }

  RestRequest withHeapReserver(LongConsumer reserver) {
    heapReserver = reserver;
    return this;
  }

  /**
   * Counts {@code byteCount} toward the body until the response is sent, for what the handler makes
   * of it beyond one tree. Throws a 413 or a 429. It must be called before the handler responds.
   */
  public void reserveHeap(long byteCount) {
    heapReserver.accept(byteCount);
  }

  /**
   * Calls {@link #reserveHeap} for the parameters of the URL, which each of {@code itemCount} items
   * can parse again, store with its document, or quote in its error.
   */
  public void reserveParametersForItems(int itemCount) {
    long itemBytes = -UNCOUNTED_PARAMETER_BYTES;
    for (String value : parameters.values()) {
      for (int index = 0; index < value.length(); index++) {
        itemBytes += value.charAt(index) == ',' ? BYTES_PER_LIST_ELEMENT : BYTES_PER_CHARACTER;
      }
    }
    if (itemBytes > 0) {
      reserveHeap(itemBytes * itemCount);
    }
  }

  /**
   * Calls {@link #reserveHeap} if the index name of an item is long, because its error quotes it.
   */
  public void reserveIndexName(@Nullable String name) {
    if (name != null && name.length() > UNCOUNTED_PARAMETER_BYTES / BYTES_PER_CHARACTER) {
      reserveHeap((long) BYTES_PER_CHARACTER * name.length());
    }
  }

  public String getMethod() {
    return method;
  }

  /** Returns the check for indices that are named in the body, as in bulk, mget and msearch. */
  public Authorizer getAuthorizer() {
    return authorizer;
  }

  /** Does not mark the parameter as read. */
  public boolean hasParameter(String name) {
    return parameters.containsKey(name);
  }

  public @Nullable String getString(String name) {
    String value = parameters.get(name);
    if (value != null) {
      unreadParameters.remove(name);
    }
    return value;
  }

  public String getString(String name, String defaultValue) {
    return Objects.requireNonNullElse(getString(name), defaultValue);
  }

  /**
   * Accepts the parameter {@code name} if it has {@code value}, which is what the server always
   * does.
   */
  public void markReadIfEqual(String name, String value) {
    if (value.equals(parameters.get(name))) {
      unreadParameters.remove(name);
    }
  }

  public String getRequiredString(String name) {
    String value = getString(name);
    if (value == null) {
      throw WulanException.createValidationError(name + " is missing");
    }
    return value;
  }

  /** As {@link #getValues}, for names and patterns within {@link WildcardLimits}. */
  public List<String> getList(String name) {
    return WildcardLimits.checkList(name, getValues(name));
  }

  /** Returns a comma-separated parameter, or an empty list if it is absent or empty. */
  public List<String> getValues(String name) {
    String value = getString(name, "");
    return value.isEmpty() ? List.of() : List.of(value.split(","));
  }

  /** Returns a boolean parameter; one without a value is true. */
  public boolean getBoolean(String name, boolean defaultValue) {
    String value = getString(name);
    return switch (value) {
      case null -> defaultValue;
      case "", "true" -> true;
      case "false" -> false;
      default ->
          throw WulanException.createIllegalArgument(
              "Failed to parse value ["
                  + value
                  + "] of parameter ["
                  + name
                  + "] as only [true] or [false] are allowed.");
    };
  }

  public long getLong(String name, long defaultValue) {
    String value = getString(name);
    try {
      return value == null ? defaultValue : Long.parseLong(value);
    } catch (NumberFormatException _) {
      throw WulanException.createIllegalArgument(
          "Failed to parse integer parameter [" + name + "] with value [" + value + "]");
    }
  }

  public int getInt(String name, int defaultValue) {
    long value = getLong(name, defaultValue);
    if (value != (int) value) {
      throw WulanException.createIllegalArgument(
          "parameter [" + name + "] must fit in 32 bits, but was [" + value + "]");
    }
    return (int) value;
  }

  /** Returns a time parameter such as {@code 30s} in nanoseconds. */
  public long getNanos(String name, long defaultNanos) {
    String value = getString(name);
    return value == null ? defaultNanos : Units.parseNanos(name, value);
  }

  /** Returns the decompressed body, which the caller may keep; empty if there is none. */
  public byte[] getBody() {
    bodyRead = true;
    return body;
  }

  /** Returns the body as a JSON object; an absent body is an empty object. */
  public ObjectNode getJsonBody() {
    JsonNode json =
        body.length == 0 ? Json.createObject() : Json.parseRequest(getBody(), 0, body.length);
    if (json.isMissingNode()) {
      return Json.createObject();
    }
    if (json instanceof ObjectNode object) {
      return object;
    }
    throw WulanException.createParsingError(
        "request body must be a JSON object, but was [" + json.getNodeType() + "]");
  }

  /** Throws a 400 if the handler has ignored a parameter or a body with content. */
  void checkFullyRead() {
    if (!unreadParameters.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "request ["
              + path
              + "] contains unrecognized parameter"
              + (unreadParameters.size() > 1 ? "s" : "")
              + ": ["
              + String.join("], [", new TreeSet<>(unreadParameters))
              + "]");
    }
    if (!bodyRead && hasContent()) {
      throw WulanException.createIllegalArgument(
          "request [" + method + " " + path + "] does not support having a body");
    }
  }

  /** Some clients always send a body: blank, {@code null}, or an empty object or array. */
  private boolean hasContent() {
    return body.length > 0 && !EMPTY_BODY.matcher(new String(body, ISO_8859_1)).matches();
  }
}
