/** The load generator's HTTP client. */
package wulan.bench.http;
