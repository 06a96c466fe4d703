/** Everything that a compiled script can call. Each method counts its steps and its memory. */
package wulan.script.library;
