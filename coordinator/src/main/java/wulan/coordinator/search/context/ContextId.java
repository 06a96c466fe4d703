package wulan.coordinator.search.context;

import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.routing.SearchTargets;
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

  /** No name has a {@code #}, so a check of the expression skips this as an exclusion. */
  private static final String FILTERED_INDEX_PREFIX = ",-#";

  /** Returns the {@code indexExpression} of a context, which also names its filtered indices. */
  public static String describeScope(SearchScope scope, SearchTargets targets) {
    return targets.indices().stream()
        .filter(index -> index.filter() != null)
        .map(index -> FILTERED_INDEX_PREFIX + index.metadata().name())
        .collect(Collectors.joining("", scope.toIndexExpression(), ""));
  }

  /**
   * Returns the indices that the context reads through the filter of an alias, even a removed one.
   */
  public List<String> listFilteredIndices() {
    return Stream.of(indexExpression.split(FILTERED_INDEX_PREFIX)).skip(1).toList();
  }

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
  public String formatScrollId(long pageNumber) {
    return pageNumber == 0 ? formatId() : formatId() + "." + pageNumber;
  }

  public String formatId() {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(RecordCodec.getCodec(ContextId.class).encodeValue(this));
  }
}
