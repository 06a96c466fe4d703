/** The witnesses that store how far a node's WAL has advanced. */
package wulan.state.witness;
