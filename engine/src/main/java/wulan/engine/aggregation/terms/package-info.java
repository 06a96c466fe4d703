/** Counts and selects the buckets of {@code terms} aggregations. */
package wulan.engine.aggregation.terms;
