/**
 * One index for a node's shards of an index, derived from their stores. See
 * docs/internals/shared-index.md.
 */
package wulan.engine.store.shared;
