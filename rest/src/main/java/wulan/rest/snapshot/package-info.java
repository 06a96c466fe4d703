/** The handlers of repositories, snapshots, restores and policies. */
package wulan.rest.snapshot;
