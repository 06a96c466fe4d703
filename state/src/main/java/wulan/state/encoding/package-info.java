/** Encodes and measures the cluster state, and shares its repeated values. */
package wulan.state.encoding;
