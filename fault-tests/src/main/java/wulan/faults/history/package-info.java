/** The record of what clients sent and received. */
package wulan.faults.history;
