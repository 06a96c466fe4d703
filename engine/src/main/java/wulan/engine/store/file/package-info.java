/**
 * The files of a store: their directory, the container of named sections, and the cache that
 * verifies each block as it enters private memory. Nothing here interprets a section's content.
 */
package wulan.engine.store.file;
