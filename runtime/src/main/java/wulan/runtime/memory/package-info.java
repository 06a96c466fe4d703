/** Accounts for the heap that requests use. */
package wulan.runtime.memory;
