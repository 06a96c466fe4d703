/** A primary's side of jobs: their scans, batches and cursors. */
package wulan.replication.job;
