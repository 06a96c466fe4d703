package wulan.runtime.codec;

/**
 * Each behavior that depends on a format version, with the first version that has it. Code compares
 * a format version only through this enum. A record component needs only {@link Since}.
 */
public enum Feature {
  /** Raft entries, state snapshots and master requests hold a repeated JSON value once. */
  SHARED_VALUES(3),

  /** A segment stores the exact length of each field in each document. */
  STORED_FIELD_LENGTHS(4),
  /** A node that stops keeps the files of its shared indexes. */
  PERSISTENT_SHARED_INDEXES(4),
  /** A node sends a small result of a search as a part of its response. */
  SMALL_QUERY_RESULTS(4),
  /** A node ends an idle connection with a frame of length 0. */
  CONNECTION_END_FRAMES(4),

  /** The state records the version at which each alias last changed. */
  ALIAS_VERSIONS(3),

  /**
   * A write names its request time, and a recovered copy receives the request table. Before, each
   * write first asks its primary for a commit point.
   */
  REQUEST_TIMES(4),
  /** A WAL that begins in an empty directory has an ID in each of its groups. */
  WAL_LOG_IDS(4),
  /** Records have a version history, and new reindexes merge by it and follow moved documents. */
  VERSION_STAMPS(4),
  /** An index can set {@code auto_expand_replicas} and {@code total_shards_per_node}. */
  PLACEMENT_SETTINGS(4),
  /** The master of a large cluster lets nodes fetch large deltas from each other. */
  RELAYED_PUBLICATION(4),
  /** Nodes report the latency of their clients to the master, which advises on replica counts. */
  PLACEMENT_FEEDBACK(4),
  /** A new job stores its client's credential, and ends when that is deleted. */
  JOB_CREDENTIALS(4),
  /** Nodes report lost documents and a missing vote in {@code NodeInfo.problems}. */
  NODE_PROBLEMS(4),
  /** Nodes answer the request behind {@code _nodes/stats}. */
  NODE_STATISTICS(4),
  /** A snapshot policy records its last success. */
  POLICY_SUCCESS_TIMES(4),
  /** Every master refuses a node whose zone is not in {@code cluster.zones}. */
  DECLARED_ZONES(4),
  /** The cluster state holds the owner tokens without which no policy expires a snapshot. */
  RETENTION_TOKENS(4),
  /** A primary's stream to another copy can pass through a third node. */
  RELAYED_REPLICATION(4),
  /** A large message passes a relay in fragments. */
  RELAYED_FRAGMENTS(4),
  /** The state lists the grantors of a short state lease, and routings have removal fences. */
  SHORT_STATE_LEASE(4),
  /** Searches and writes can have scripts. */
  SCRIPTS(4),
  /** A search can have suggesters. */
  SUGGESTERS(4),
  /** A search can have a {@code rank_feature} query. */
  RANK_FEATURE_QUERIES(4),

  /** A search can have a {@code knn} query. */
  KNN_QUERIES(4),
  /** Searches can have a composed page, and the state can have search pipelines. */
  COMPOSED_PAGES(4),
  /** A search can have a {@code percolate} query. */
  PERCOLATE_QUERIES(4),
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
