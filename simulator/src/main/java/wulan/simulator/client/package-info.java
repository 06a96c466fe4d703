/** The simulated clients and operators. */
package wulan.simulator.client;
