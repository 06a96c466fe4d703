/** The contracts by which an engine interprets document sources, write filters and texts. */
package wulan.engineapi.document;
