/** The in-memory engine of simulated nodes. */
package wulan.simulator.engine;
