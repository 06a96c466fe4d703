/** Gives snapshots and restores access to the stores of a node's copies. */
package wulan.replication.backup;
