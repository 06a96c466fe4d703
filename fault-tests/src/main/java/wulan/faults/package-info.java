/** The commands that check a history and measure a failover. */
package wulan.faults;
