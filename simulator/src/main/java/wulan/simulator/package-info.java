/** The commands and the runs of the cluster simulator. */
package wulan.simulator;
