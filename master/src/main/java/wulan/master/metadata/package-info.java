/** Validates and applies changes of indices, aliases, templates, settings and credentials. */
package wulan.master.metadata;
