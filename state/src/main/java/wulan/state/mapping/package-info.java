/** Mappings, their field types and parameters, and the merging of their changes. */
package wulan.state.mapping;
