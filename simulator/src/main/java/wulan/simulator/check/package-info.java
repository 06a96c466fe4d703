/** Checks the guarantees during and after a simulated run. */
package wulan.simulator.check;
