/** Times single features, and compares their responses between two servers. */
package wulan.bench.feature;
