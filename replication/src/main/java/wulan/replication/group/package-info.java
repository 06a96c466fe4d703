/**
 * Streams a primary's operations to the other copies, and maintains the commit point and the
 * in-sync set.
 */
package wulan.replication.group;
