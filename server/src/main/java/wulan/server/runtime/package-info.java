/** The threads, the disks and the data directory of a real process. */
package wulan.server.runtime;
