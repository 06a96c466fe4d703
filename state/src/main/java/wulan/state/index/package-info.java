/** Indices, aliases and templates, and the resolution of their names. */
package wulan.state.index;
