/** A data node's side of a search: acquires readers, and runs the query and the fetch. */
package wulan.coordinator.search.shard;
