/** A client's reads and writes of documents, and the filtering of their sources. */
package wulan.api.document;
