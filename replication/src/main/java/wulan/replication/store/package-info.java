/** Opens, feeds, commits and discards the store of a shard copy. */
package wulan.replication.store;
