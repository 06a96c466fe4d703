/** The body of a search, its hits and their order. */
package wulan.api.search;
