/** The master's side of repositories, snapshots and restores. */
package wulan.master.backup;
