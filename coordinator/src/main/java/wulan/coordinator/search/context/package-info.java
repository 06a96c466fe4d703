/** The state of scrolls and points in time on the node that opened them. */
package wulan.coordinator.search.context;
