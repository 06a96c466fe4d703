/** Generates listings, edits and searches. */
package wulan.bench.workload;
