package wulan.coordinator.search;

import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.runtime.NodeId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordCodec;

/**
 * The ID of a scroll or a point in time.
 *
 * @param homeNodeId the node that opened it and keeps its state
 * @param indexExpression what a client must be allowed to read in order to use it
 */
public record ContextId(NodeId homeNodeId, long number, String indexExpression) {
  private static final Pattern PAGE_SUFFIX = Pattern.compile("\\.([0-9]{1,18})$");

  /** Returns the page number of {@link #formatScrollId}. */
  public static long parsePageNumber(String text) {
    Matcher suffix = PAGE_SUFFIX.matcher(text);
    return suffix.find() ? Long.parseLong(suffix.group(1)) : 0;
  }

  /** Parses the text of {@link #formatId} or {@link #formatScrollId}; anything else is a 400. */
  public static ContextId parseId(String text) {
    String idText = PAGE_SUFFIX.matcher(text).replaceFirst("");
    try {
      ContextId id =
          RecordCodec.getCodec(ContextId.class).decodeValue(Base64.getUrlDecoder().decode(idText));
      if (id.formatId().equals(idText)) {
        return id;
      }
    } catch (RuntimeException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument(
        "Cannot parse scroll id or point in time id [" + text + "]");
  }

  /** Returns the scroll ID of the page {@code pageNumber}, counted from 0. */
  String formatScrollId(long pageNumber) {
    return pageNumber == 0 ? formatId() : formatId() + "." + pageNumber;
  }

  public String formatId() {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(RecordCodec.getCodec(ContextId.class).encodeValue(this));
  }
}
