/** The write-ahead log that all shard copies of a node share. */
package wulan.wal;
