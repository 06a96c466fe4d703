/** The shard copies of a node, and their roles as primary or replica. */
package wulan.replication.shard;
