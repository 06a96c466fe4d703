/** The collectors of bucket aggregations other than {@code terms}. */
package wulan.engine.aggregation.bucket;
