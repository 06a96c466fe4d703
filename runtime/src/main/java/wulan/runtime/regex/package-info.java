/** Regular expressions with a bound on their steps. */
package wulan.runtime.regex;
