/** Divides the bandwidth and the CPU time that a node has for background work. */
package wulan.runtime.budget;
