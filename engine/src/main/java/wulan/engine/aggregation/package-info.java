/** Runs the collectors of a search's aggregations over its matches. */
package wulan.engine.aggregation;
