/** The commands of a node process, its options and its assembly. */
package wulan.server;
