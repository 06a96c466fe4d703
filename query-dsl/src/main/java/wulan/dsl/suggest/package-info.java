/** The parser of suggesters. */
package wulan.dsl.suggest;
