/**
 * Writes and reads the index section of a segment file. {@link
 * wulan.engine.index.format.IndexLayout} describes the format, and docs/internals/storage.md its
 * reasons.
 */
package wulan.engine.index.format;
