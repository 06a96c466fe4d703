/** The messages of searches, scrolls and points in time. */
package wulan.coordinator.search.protocol;
