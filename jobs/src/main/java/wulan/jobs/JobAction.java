package wulan.jobs;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.script.Script;
import wulan.api.write.CopyRules;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/** What a {@link DocumentJob} does with each document. */
public sealed interface JobAction {
  /** Returns the routing in the destination of a record with {@code sourceRouting}. */
  default @Nullable String convertRouting(@Nullable String sourceRouting) {
    return sourceRouting;
  }

  /** Returns the script that changes each document before it is written, if any. */
  default @Nullable Script script() {
    return null;
  }

  /** {@code _delete_by_query}. */
  @TypeId(1)
  record Delete() implements JobAction {}

  /** {@code _update_by_query}: indexes the current source again, with the current mapping. */
  @TypeId(2)
  record Update(@Since(4) @Override @Nullable Script script) implements JobAction {
    public Update() {
      this(null);
    }
  }

  /**
   * {@code _reindex}.
   *
   * @param destination an index or alias name
   * @param routing {@code keep}, {@code discard} or {@code =value}
   * @param deletes {@code dest.deletes}, or null if the request has none
   */
  @TypeId(3)
  record Copy(
      String destination,
      SourceFilter sourceFilter,
      boolean createOnly,
      VersionType versionType,
      String routing,
      boolean requireAlias,
      @Since(4) CopyRules.@Nullable Deletes deletes,
      @Since(4) @Override @Nullable Script script)
      implements JobAction {
    /** Creates a reindex without a script. */
    public Copy(
        String destination,
        SourceFilter sourceFilter,
        boolean createOnly,
        VersionType versionType,
        String routing,
        boolean requireAlias,
        CopyRules.@Nullable Deletes deletes) {
      this(
          destination, sourceFilter, createOnly, versionType, routing, requireAlias, deletes, null);
    }

    Copy withRouting(String newRouting) {
      return new Copy(
          destination,
          sourceFilter,
          createOnly,
          versionType,
          newRouting,
          requireAlias,
          deletes,
          script);
    }

    @Override
    public @Nullable String convertRouting(@Nullable String sourceRouting) {
      return switch (routing) {
        case "keep" -> sourceRouting;
        case "discard" -> null;
        default -> routing.substring(1);
      };
    }

    /**
     * Throws a 400 if the job cannot apply deletes as {@link #deletes} requests.
     *
     * @param excludesDocuments see {@link JobParameters#excludesDocuments}
     */
    CopyRules createRules(boolean readsOneIndex, boolean isLimited, boolean excludesDocuments) {
      boolean reroutes = !routing.equals("keep");
      String obstacle =
          !readsOneIndex
              ? "more than one source index"
              : reroutes
                  ? "a new routing from [dest.routing] or from the destination's alias"
                  : createOnly ? "[op_type] [create]" : isLimited ? "[max_docs]" : null;
      if (deletes == CopyRules.Deletes.APPLY && obstacle != null) {
        throw WulanException.createValidationError(
            "[dest.deletes] [apply] cannot be combined with " + obstacle);
      }
      boolean reportsDeletes =
          obstacle == null && !excludesDocuments && versionType != VersionType.INTERNAL;
      return new CopyRules(
          createOnly ? CopyRules.Comparison.CREATE : versionType.comparison,
          requireNonNullElse(
              deletes, reportsDeletes ? CopyRules.Deletes.REPORT : CopyRules.Deletes.IGNORE),
          reroutes,
          readsOneIndex,
          deletes != CopyRules.Deletes.IGNORE && !createOnly);
    }
  }

  /** {@code _reindex} with {@code swap_alias}: copies every operation, then moves the alias. */
  @TypeId(4)
  record Mirror(String destination, SourceFilter sourceFilter, String alias) implements JobAction {}

  /** The {@code version_type} of a reindex. */
  enum VersionType {
    /** Overwrites every document that has no higher external version. */
    @TypeId(0)
    UNSET(CopyRules.Comparison.DEFAULT),
    /** Overwrites every document. */
    @TypeId(1)
    INTERNAL(CopyRules.Comparison.OVERWRITE),
    @TypeId(2)
    EXTERNAL(CopyRules.Comparison.EXTERNAL),
    @TypeId(3)
    EXTERNAL_GTE(CopyRules.Comparison.EXTERNAL_GTE);

    private final CopyRules.Comparison comparison;

    VersionType(CopyRules.Comparison comparison) {
      this.comparison = comparison;
    }
  }
}
