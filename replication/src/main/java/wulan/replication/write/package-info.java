/**
 * A primary's write path: admission, version checks, resolution into operations and
 * acknowledgement.
 */
package wulan.replication.write;
