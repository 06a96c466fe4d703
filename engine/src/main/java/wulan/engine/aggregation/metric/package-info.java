/** The collectors of metric aggregations. */
package wulan.engine.aggregation.metric;
