/** The positions, counts and failures that jobs exchange with primaries. */
package wulan.api.job;
