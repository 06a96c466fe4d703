/** Starts, stops and restarts the processes of a local cluster. */
package wulan.server.launcher;
