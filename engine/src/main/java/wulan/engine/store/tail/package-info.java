/** The in-memory index of the documents that no segment file has yet. */
package wulan.engine.store.tail;
