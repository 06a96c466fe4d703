/**
 * The benchmark of filtered vector searches under edits, which checks them against exact search.
 */
package wulan.bench.vector;
