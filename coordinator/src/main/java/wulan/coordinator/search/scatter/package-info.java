/** Sends one operation to one copy of each shard, and decides how a search reacts to a failure. */
package wulan.coordinator.search.scatter;
