/** Rebuilds a copy from its primary's changes or files, at a throttled rate. */
package wulan.replication.recovery;
