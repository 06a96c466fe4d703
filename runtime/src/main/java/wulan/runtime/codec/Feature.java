package wulan.runtime.codec;

/**
 * Each behavior that depends on a format version, with the first version that has it. Code compares
 * a format version only through this enum. A record component needs only {@link Since}.
 */
public enum Feature {
  /** A node tells the caller of a search how much heap the search has allocated. */
  HEAP_USAGE_REPORTS(5),
  /** A node that is short of CPU time lets other nodes coordinate its searches. */
  SEARCH_DELEGATION(5),
  /** Raft entries, state snapshots and master requests hold a repeated JSON value once. */
  SHARED_VALUES(3),

  /** The WAL and the Raft log have the redundancy that restores any one sector. */
  LOG_REDUNDANCY(5),
  /** No sector of a segment file has both a part of the index and a record. */
  ALIGNED_RECORDS(5),

  /** A segment file has the parity of its tombstones. */
  TOMBSTONE_PARITY(5),

  /** A shard's routing lists up to 1,024 histories instead of 8. */
  LONG_HISTORY_LISTS(5),

  /** A primary can ask other nodes for an intact version of a damaged document. */
  DOCUMENT_REPAIRS(5),

  /** The {@code cardinality} aggregation gives a double the hash of an equal long. */
  INTEGRAL_DOUBLE_HASHES(5),

  /** A sort key can widen 32-bit integers without converting the other types. */
  WIDENED_SORT_INTEGERS(5),

  /** The state records the version at which each alias last changed. */
  ALIAS_VERSIONS(3),

  /** Every node decodes an unpaired surrogate as itself, so metadata can have one. */
  LOSSLESS_STRINGS(5),

  /** A copied document and the marker of an excluded one name their source index. */
  MARKER_SOURCES(5),

  /** The new owner of a job can ask the other nodes for the job's time. */
  JOB_CLOCKS(5),

  /** A node repeats the report of its retained files after a restart, so their entry is kept. */
  DURABLE_RETENTIONS(5),

  /** A request to the master names the credential of its client. */
  REQUEST_CREDENTIALS(5),

  /** A cursor names its indices, its time and the documents that tie with its position. */
  CURSOR_ORIGINS(5),

  /** An index states that no live reindex has given it a record of format version 3. */
  STAMPED_INDICES(5),

  /** The destination of a live reindex records how the job has ended. */
  DESTINATION_OUTCOMES(5),

  /** The elected master can ask a silent node when it last renewed its lease. */
  RENEWAL_QUERIES(5),

  /** Closed lease witnesses can acknowledge a version although they are under half of a group. */
  CLOSED_WITNESSES(5),

  /** The state names the stalled components of each node. */
  STALL_REPORTS(5),

  /** A large call through a relay is announced, so that small calls can overtake it. */
  CALL_RESERVATIONS(5),
  ;

  private final int firstVersion;

  Feature(int firstVersion) {
    this.firstVersion = firstVersion;
  }

  public boolean isEnabled(int formatVersion) {
    return formatVersion >= firstVersion;
  }

  /** Throws a 400 that names {@code subject} unless {@code formatVersion} has this feature. */
  public void checkEnabled(int formatVersion, String subject) {
    if (!isEnabled(formatVersion)) {
      throw FormatVersions.createNotFinalizedError(subject, firstVersion, formatVersion);
    }
  }
}
