/** Runs one search on its coordinator, from the scatter to the response. */
package wulan.coordinator.search.phase;
