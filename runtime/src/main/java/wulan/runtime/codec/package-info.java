/** Derives the versioned binary encoding of a record from its declaration. */
package wulan.runtime.codec;
