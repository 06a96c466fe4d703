/** The repositories, policies and running snapshots and restores in the cluster state. */
package wulan.state.backup;
