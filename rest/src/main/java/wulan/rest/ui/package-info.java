/** Serves the status page and its data. */
package wulan.rest.ui;
