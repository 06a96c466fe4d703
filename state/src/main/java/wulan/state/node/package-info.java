/** Nodes, their reports, and the requests that change their status. */
package wulan.state.node;
