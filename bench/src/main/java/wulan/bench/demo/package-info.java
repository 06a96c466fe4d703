/** The scenario of the demo. */
package wulan.bench.demo;
