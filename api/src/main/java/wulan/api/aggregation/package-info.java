/** The requests and the results of aggregations, and the reduction of shards' results. */
package wulan.api.aggregation;
