/** Injects faults into a simulated cluster. */
package wulan.simulator.fault;
