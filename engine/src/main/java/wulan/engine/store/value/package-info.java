/** The large values of sources, in append-only files that merges do not rewrite. */
package wulan.engine.store.value;
