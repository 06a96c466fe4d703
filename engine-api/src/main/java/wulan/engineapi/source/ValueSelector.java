package wulan.engineapi.source;

import java.util.List;

/** Chooses, by their positions, the large values of a source that a reader needs. */
public interface ValueSelector {
  ValueSelector ALL = (_, _) -> true;
  ValueSelector NONE = (_, _) -> false;

  /**
   * Returns whether the value is needed.
   *
   * @param keys the keys of the objects that lead from the root to the value; a key can have dots
   * @param firstByte the value's opening quote, bracket or brace
   */
  boolean selectsValue(List<String> keys, byte firstByte);

  /** Returns a selector of the values that this one or {@code other} selects. */
  default ValueSelector addSelector(ValueSelector other) {
    return (keys, firstByte) ->
        selectsValue(keys, firstByte) || other.selectsValue(keys, firstByte);
  }
}
