/** The routes of the index and cluster API. */
package wulan.rest;
