/** Orders and bounds the searches that wait for the search pool of a data node. */
package wulan.coordinator.search.admission;
