/** The clients that record a history. */
package wulan.faults.load;
