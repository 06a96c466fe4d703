package wulan.master.backup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.IndexValidator;

/**
 * Keeps a restore from changing what a filtered alias of a closed index selects, because a
 * credential can be confined to that alias.
 */
final class RestoredFilters {
  private RestoredFilters() {}

  /**
   * Throws a 400 if the {@code restored} indices, as {@code result} has them, would change one of
   * {@code aliases}. Those belong to {@code closed}, which they replace.
   *
   * @param restored the indices with the aliases of the snapshot
   */
  static void checkAliases(
      IndexMetadata closed,
      Collection<Alias> aliases,
      Collection<IndexMetadata> restored,
      ClusterState result,
      IndexValidator validator) {
    for (Alias alias : aliases) {
      JsonNode filter = alias.filter();
      if (filter == null) {
        continue;
      }
      for (IndexMetadata stored : restored) {
        IndexState installed = result.getIndex(stored.uuid());
        Alias installedAlias =
            installed == null ? null : installed.metadata().aliases().get(alias.name());
        if (installedAlias == null) {
          continue;
        }
        Alias storedAlias = stored.aliases().get(alias.name());
        if (!filter.equals(installedAlias.filter())) {
          throw createRefusal(alias, closed, "the snapshot defines it without that filter");
        } else if (storedAlias == null || !filter.equals(storedAlias.filter())) {
          checkMapping(alias, filter, closed, stored, validator);
        }
      }
    }
  }

  private static void checkMapping(
      Alias alias,
      JsonNode filter,
      IndexMetadata closed,
      IndexMetadata stored,
      IndexValidator validator) {
    if (validator.findFilterProblem(closed, filter) != null) {
      return;
    }
    String problem = validator.findFilterProblem(stored, filter);
    String change =
        problem != null ? problem : validator.findFilterChange(closed, stored, filter, true);
    if (change != null) {
      throw createRefusal(alias, closed, "in the snapshot, " + change);
    }
  }

  private static WulanException createRefusal(Alias alias, IndexMetadata closed, String reason) {
    return WulanException.createIllegalArgument(
        ("the filtered alias [%s] of the closed index [%s] could select other documents after the"
                + " restore, because %s; remove that alias first, and add it again afterwards")
            .formatted(alias.name(), closed.name(), reason));
  }
}
