/** The format of a snapshot repository, and the transfers of shards to and from it. */
package wulan.snapshot.repository;
