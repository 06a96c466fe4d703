/** The requests of operators to the master, and nodes' reports for placement. */
package wulan.state.admin;
