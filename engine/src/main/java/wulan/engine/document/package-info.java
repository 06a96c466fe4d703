/** Compiles a mapping into a schema, and parses, validates and merges sources with it. */
package wulan.engine.document;
