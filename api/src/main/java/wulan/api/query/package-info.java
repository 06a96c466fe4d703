/** Queries and score functions, as immutable values. */
package wulan.api.query;
