/** Runs nodes as processes, and partitions them through proxies. */
package wulan.faults.cluster;
