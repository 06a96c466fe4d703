/** The parser of the JSON form of a script. */
package wulan.dsl.script;
