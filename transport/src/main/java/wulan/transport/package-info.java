/** The network between nodes, on Netty. */
package wulan.transport;
