/** The entry point of replication on a data node, and what its shard copies share. */
package wulan.replication;
