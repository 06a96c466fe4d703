/** The master's side of jobs, and the alias swap of a live reindex. */
package wulan.master.job;
