/** Promotes primaries, and maintains in-sync sets and the witnesses of sole copies. */
package wulan.master.shard;
