/** Parses the JSON of aggregations, and prints the bucket keys that their paths can name. */
package wulan.dsl.aggregation;
