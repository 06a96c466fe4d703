/** Reads the field values that aggregations collect. */
package wulan.engine.aggregation.source;
