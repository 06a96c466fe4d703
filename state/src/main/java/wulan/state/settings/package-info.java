/** Typed settings, their registry, and the settings of a cluster. */
package wulan.state.settings;
