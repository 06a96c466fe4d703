/** The interfaces and the limits of the components that run on the elected master. */
package wulan.master;
