/** Runs a search on a node's shards: ranks, collapses, rescores and fetches its hits. */
package wulan.engine.search;
