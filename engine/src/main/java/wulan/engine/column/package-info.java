/** The executor's view of a group of shards: segments, statistics and encoded points. */
package wulan.engine.column;
