/** Finds and marks the fragments of a hit that match its query. */
package wulan.engine.highlight;
