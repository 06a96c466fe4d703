/** Writes the results of aggregations in OpenSearch's format. */
package wulan.rest.aggregation;
