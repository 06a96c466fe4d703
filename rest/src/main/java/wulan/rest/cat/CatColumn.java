package wulan.rest.cat;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@code _cat} table whose rows are {@code R}.
 *
 * @param names the full name, and then its abbreviations
 * @param remote whether the value comes from other nodes, which are asked only if it is needed
 * @param extractor returns text, a number, a {@link Quantity} or null
 */
record CatColumn<R>(
    List<String> names,
    String description,
    boolean shownByDefault,
    boolean rightAligned,
    boolean remote,
    Function<R, @Nullable Object> extractor) {

  /** Defines a default, left-aligned column. {@code names} are comma-separated. */
  static <R> CatColumn<R> createColumn(
      String names, String description, Function<R, @Nullable Object> extractor) {
    return new CatColumn<>(List.of(names.split(",")), description, true, false, false, extractor);
  }

  String getName() {
    return names.getFirst();
  }

  CatColumn<R> asOptional() {
    return new CatColumn<>(names, description, false, rightAligned, remote, extractor);
  }

  CatColumn<R> alignRight() {
    return new CatColumn<>(names, description, shownByDefault, true, remote, extractor);
  }

  /** Returns this column as a right-aligned measurement from other nodes. */
  CatColumn<R> asStatistic() {
    return new CatColumn<>(names, description, shownByDefault, true, true, extractor);
  }
}
