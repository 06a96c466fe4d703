/** Constructs and connects the deterministic modules of one node. */
package wulan.node;
