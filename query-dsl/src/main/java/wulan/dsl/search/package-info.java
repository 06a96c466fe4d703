/** Parses a search body: its hits, sort keys, highlighting and rescoring. */
package wulan.dsl.search;
