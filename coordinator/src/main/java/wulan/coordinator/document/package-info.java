/** Routes clients' writes and gets to primaries, and retries them. */
package wulan.coordinator.document;
