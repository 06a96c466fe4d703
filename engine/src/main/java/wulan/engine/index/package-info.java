/**
 * The one interface through which searches, merges and Lucene's queries read a segment's columns
 * and postings, whether the segment is a file, the tail or a file of release 0.1.0.
 */
package wulan.engine.index;
