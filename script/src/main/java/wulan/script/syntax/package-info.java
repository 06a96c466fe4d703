/** The lexer, the parser and the syntax tree of scripts. */
package wulan.script.syntax;
