/** Each shard's log of operations, inside the node's WAL. */
package wulan.replication.log;
