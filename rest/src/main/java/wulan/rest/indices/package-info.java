/** The handlers of indices, aliases, mappings and templates. */
package wulan.rest.indices;
