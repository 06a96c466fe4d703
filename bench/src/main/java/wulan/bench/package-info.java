/** The commands of the load generator. */
package wulan.bench;
