/** The store of one shard copy: applies operations, and commits, merges and verifies its files. */
package wulan.engine.store;
