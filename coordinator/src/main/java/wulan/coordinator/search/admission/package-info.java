/** Limits and orders the searches that a node has in progress. */
package wulan.coordinator.search.admission;
