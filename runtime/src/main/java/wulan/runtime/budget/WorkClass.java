package wulan.runtime.budget;

/** The classes of background work, in descending priority. */
public enum WorkClass {
  /** The recovery or verification of a shard that has lost all but one of its copies. */
  SOLE_COPY_REBUILD,
  /** The recovery or verification of any other shard that lacks a copy, and restores. */
  REBUILD,
  /** Work that writes or searches would otherwise wait for. It is charged, but never delayed. */
  URGENT,
  /** Flushes, commits and the short merges that follow them. They wait only for CPU time. */
  FLUSH,
  /** Merges, the imports that searches need, and the garbage collection of value files. */
  MERGE,
  /** Moves of copies, and snapshots. */
  TRANSFER,
  /** Work that only makes later searches faster, such as reordering a segment. */
  OPTIMIZATION,
  /**
   * The merges of shared indexes, while they keep up with the writes, and the imports that no
   * search needs.
   */
  ROUTINE_MERGE,
  /** The same for their members, whose segments only writes and fetches visit. */
  MEMBER_MERGE,
  /** The periodic verification of all files. It never ends, so it gets only its minimum share. */
  SCRUB;

  /** Returns the part of the CPU limit that the class can use of saturated processors. */
  double getMinCpuShare() {
    return switch (this) {
      case SOLE_COPY_REBUILD, REBUILD, URGENT, FLUSH -> 1;
      case MERGE, TRANSFER -> 1 / 2.0;
      case OPTIMIZATION, ROUTINE_MERGE, MEMBER_MERGE, SCRUB -> 1 / 6.0;
    };
  }
}
