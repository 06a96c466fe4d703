/** Pages that are composed of several rankings: hybrid queries, promoted hits and cursors. */
package wulan.api.page;
