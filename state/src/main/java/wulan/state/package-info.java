/** The immutable cluster state, its changes, and a node's access to it and to the master. */
package wulan.state;
