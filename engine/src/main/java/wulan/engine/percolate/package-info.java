/** Saved searches: their index, the selection of candidates, and the {@code percolate} query. */
package wulan.engine.percolate;
