/** The jobs and the alias swaps in the cluster state. */
package wulan.state.job;
