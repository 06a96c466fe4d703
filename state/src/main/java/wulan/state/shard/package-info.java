/** The routing of a shard, and the requests that change it. */
package wulan.state.shard;
