/** Parses the JSON of queries into {@link wulan.api.query.Query} values. */
package wulan.dsl.query;
