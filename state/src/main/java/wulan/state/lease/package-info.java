/** The parts of the cluster state that the state lease needs: its grantors, and removal fences. */
package wulan.state.lease;
