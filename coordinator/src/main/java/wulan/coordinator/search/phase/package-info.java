/** Runs one search on its coordinator, as a sequence of phases. */
package wulan.coordinator.search.phase;
