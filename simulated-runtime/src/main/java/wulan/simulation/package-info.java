/** Time, machines, networks and disks that one seed determines. */
package wulan.simulation;
