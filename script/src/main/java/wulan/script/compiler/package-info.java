/** Translates a syntax tree to a hidden class with the JDK's class-file API. */
package wulan.script.compiler;
