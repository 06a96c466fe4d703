/** The requests that coordinators send to shard copies, and their responses. */
package wulan.replication.protocol;
