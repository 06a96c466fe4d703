/** The contract by which an engine searches the shard copies of one node. */
package wulan.engineapi.search;
