/** Messages, the network interface, and remote calls on it. */
package wulan.runtime.network;
