/** Chooses the shard copies and the nodes of a search. */
package wulan.coordinator.search.routing;
