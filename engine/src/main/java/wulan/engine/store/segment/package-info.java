/**
 * Segments: the records and the index of one range of a shard's history, on the heap or on disk.
 */
package wulan.engine.store.segment;
