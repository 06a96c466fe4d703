package wulan.state.index;

import java.util.List;
import wulan.runtime.WulanException;

/**
 * How an index expression treats missing names and wildcards.
 *
 * @param ignoreUnavailable whether a name that does not exist is skipped instead of being a 404
 * @param allowNoIndices whether a wildcard, or the whole expression, may match nothing
 * @param expandVisible whether wildcards match open indices and their aliases
 * @param expandHidden whether wildcards also match hidden indices and aliases
 * @param expandClosed whether wildcards match closed indices and their aliases
 */
public record IndexOptions(
    boolean ignoreUnavailable,
    boolean allowNoIndices,
    boolean expandVisible,
    boolean expandHidden,
    boolean expandClosed) {
  /** The defaults of most APIs, search included. */
  public static final IndexOptions DEFAULT = new IndexOptions(false, true, true, false, false);

  /** The defaults of a metadata change: it needs an index, which can be closed. */
  public static final IndexOptions UPDATE = new IndexOptions(false, false, true, false, true);

  /** The defaults of listings: wildcards match hidden indices too. */
  public static final IndexOptions STRICT_WITH_HIDDEN =
      new IndexOptions(false, true, true, true, true);

  /** Selects whatever exists, hidden or not. */
  public static final IndexOptions LENIENT = new IndexOptions(true, true, true, true, true);

  /** Returns these options with the values of an {@code expand_wildcards} parameter. */
  public IndexOptions withExpandWildcards(List<String> values) {
    boolean visible = false;
    boolean hidden = false;
    boolean closed = false;
    for (String value : values) {
      switch (value) {
        case "open" -> visible = true;
        case "hidden" -> hidden = true;
        case "all", "none" -> visible = hidden = closed = value.equals("all");
        case "closed" -> closed = true;
        default ->
            throw WulanException.createIllegalArgument(
                "No valid expand wildcard value [" + value + "]");
      }
    }
    return new IndexOptions(ignoreUnavailable, allowNoIndices, visible, hidden, closed);
  }
}
