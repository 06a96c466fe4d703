package wulan.engine.index.format;

/**
 * The 16-bit code of each document's value, padded to whole blocks. A range filter compares the 128
 * bytes of a block's codes, and reads a value only if its code equals that of a bound. In a column
 * whose values span at most 15 bits, the codes are the array of values itself.
 */
record RangeCodes(CodeScale scale, PackedArray array) {}
