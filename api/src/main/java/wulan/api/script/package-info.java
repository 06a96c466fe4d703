/** The scripts of requests, as immutable values. */
package wulan.api.script;
