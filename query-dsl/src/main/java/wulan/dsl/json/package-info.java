/** Reads the fields of request bodies, and creates the errors for malformed ones. */
package wulan.dsl.json;
