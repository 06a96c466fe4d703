/** The record of the simulated clients' calls. */
package wulan.simulator.history;
