/** Records, merges and prints a benchmark's measurements. */
package wulan.bench.report;
