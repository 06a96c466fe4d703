/** Checks each response of a benchmark against a model of the listings. */
package wulan.bench.check;
