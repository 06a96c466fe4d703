/**
 * One index for a node's shards of an index, derived from their stores. See docs/shared-index.md.
 */
package wulan.engine.store.shared;
