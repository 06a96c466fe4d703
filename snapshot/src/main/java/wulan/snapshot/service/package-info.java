/** Starts, supervises and schedules snapshots and restores, and verifies repositories. */
package wulan.snapshot.service;
