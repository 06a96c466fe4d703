/** Assembles simulated nodes from the production modules. */
package wulan.simulator.cluster;
