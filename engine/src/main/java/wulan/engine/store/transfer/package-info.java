/** Reads, verifies and installs the files of a commit that one copy sends to another. */
package wulan.engine.store.transfer;
