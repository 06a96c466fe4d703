/** Compiles queries into Lucene's for one index. */
package wulan.engine.query;
