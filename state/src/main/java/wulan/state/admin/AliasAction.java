package wulan.state.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.TypeId;
import wulan.state.index.Alias;

/** One step of an atomic alias update. The master resolves the index expression. */
public sealed interface AliasAction {
  List<String> indexExpression();

  /** Adds or replaces {@code alias}. */
  @TypeId(1)
  record Add(List<String> indexExpression, Alias alias) implements AliasAction {}

  /**
   * Removes the aliases that match {@code aliasPatterns}.
   *
   * @param mustExist true: each pattern must match on each index; false: none has to; null: the
   *     whole update must have some effect
   */
  @TypeId(2)
  record Remove(
      List<String> indexExpression, List<String> aliasPatterns, @Nullable Boolean mustExist)
      implements AliasAction {}

  /** Deletes indices, so that an alias can take the name of one. */
  @TypeId(3)
  record RemoveIndex(List<String> indexExpression) implements AliasAction {}
}
