/** Compiles and runs scripts in a subset of Painless. */
package wulan.script;
