/** The handlers of reindexes, writes by query and tasks. */
package wulan.rest.job;
