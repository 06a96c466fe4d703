/** What the administrative handlers share, such as health and the JSON of indices and settings. */
package wulan.rest.admin;
