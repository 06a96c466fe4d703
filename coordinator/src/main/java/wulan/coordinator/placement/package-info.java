/** Reports each shard's search load to the master. */
package wulan.coordinator.placement;
