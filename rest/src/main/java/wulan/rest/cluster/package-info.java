/** The handlers of the cluster and node API. */
package wulan.rest.cluster;
