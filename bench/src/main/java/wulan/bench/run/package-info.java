/** Sends a workload on an open-loop schedule, and searches for the highest rate. */
package wulan.bench.run;
