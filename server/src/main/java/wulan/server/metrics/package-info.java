/** Exports a node's metrics to Prometheus. */
package wulan.server.metrics;
