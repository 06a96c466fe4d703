/** The messages between nodes and the master. */
package wulan.master.protocol;
