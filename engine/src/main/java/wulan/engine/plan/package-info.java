/** Evaluates a compiled query on sets of documents, and scores its matches. */
package wulan.engine.plan;
