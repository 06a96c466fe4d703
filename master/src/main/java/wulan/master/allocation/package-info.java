/** Decides which nodes hold the shard copies, and moves them. */
package wulan.master.allocation;
