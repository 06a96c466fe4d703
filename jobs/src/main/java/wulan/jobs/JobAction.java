package wulan.jobs;

import wulan.api.document.SourceFilter;
import wulan.runtime.codec.TypeId;

/** What a {@link DocumentJob} does with each document. {@link JobItems} makes the writes. */
public sealed interface JobAction {
  /** {@code _delete_by_query}. */
  @TypeId(1)
  record Delete() implements JobAction {}

  /** {@code _update_by_query}: indexes the current source again, with the current mapping. */
  @TypeId(2)
  record Update() implements JobAction {}

  /**
   * {@code _reindex}.
   *
   * @param destination an index or alias name
   * @param routing {@code keep}, {@code discard} or {@code =value}
   */
  @TypeId(3)
  record Copy(
      String destination,
      SourceFilter sourceFilter,
      boolean createOnly,
      VersionType versionType,
      String routing,
      boolean requireAlias)
      implements JobAction {
    Copy withRouting(String newRouting) {
      return new Copy(destination, sourceFilter, createOnly, versionType, newRouting, requireAlias);
    }
  }

  /** {@code _reindex} with {@code swap_alias}: copies every operation, then moves the alias. */
  @TypeId(4)
  record Mirror(String destination, SourceFilter sourceFilter, String alias) implements JobAction {}

  /** The {@code version_type} of a reindex. */
  enum VersionType {
    /** Overwrites every document that has no higher external version. */
    @TypeId(0)
    UNSET,
    /** Overwrites every document. */
    @TypeId(1)
    INTERNAL,
    @TypeId(2)
    EXTERNAL,
    @TypeId(3)
    EXTERNAL_GTE
  }
}
