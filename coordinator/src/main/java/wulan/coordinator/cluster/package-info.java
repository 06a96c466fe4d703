/** A node's membership: it joins, applies the cluster state, and calls the master. */
package wulan.coordinator.cluster;
