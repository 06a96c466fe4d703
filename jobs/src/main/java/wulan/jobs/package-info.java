/** Runs reindexes and writes by query as jobs that survive the failure of their owner. */
package wulan.jobs;
