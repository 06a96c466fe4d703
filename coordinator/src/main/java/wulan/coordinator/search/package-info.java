/** The entry point and the lifetime of the searches that a node coordinates. */
package wulan.coordinator.search;
