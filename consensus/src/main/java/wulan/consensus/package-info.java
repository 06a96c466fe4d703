/**
 * Raft: elections, log replication, membership changes, and the witness marks that detect an old
 * disk.
 */
package wulan.consensus;
