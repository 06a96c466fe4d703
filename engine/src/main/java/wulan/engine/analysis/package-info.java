/** Builds analyzers from OpenSearch's definitions of their components. */
package wulan.engine.analysis;
