package wulan.engine.highlight;

import java.util.List;
import wulan.api.query.Highlight;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

/**
 * Bounds the tags in the fragments of one field of one hit, before the response's budget can count
 * them.
 */
final class TagBudget {
  private TagBudget() {}

  /** Throws a 400 if the tags of {@code matchCount} matches cannot be in a response. */
  static void checkMatchCount(Highlight.Field options, long matchCount) {
    if (matchCount * (getMaxLength(options.preTags()) + getMaxLength(options.postTags()))
        > Limit.RESPONSE_SIZE.getValue() / 4) {
      throw WulanException.createIllegalArgument(
          "the [pre_tags] and [post_tags] of one hit take more than a quarter of "
              + Limit.RESPONSE_SIZE);
    }
  }

  private static long getMaxLength(List<String> tags) {
    long maxLength = 0;
    for (String tag : tags) {
      maxLength = Math.max(maxLength, tag.length());
    }
    return maxLength;
  }
}
