/** The handlers of searches, counts, scrolls and points in time. */
package wulan.rest.search;
