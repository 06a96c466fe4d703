/** The contract of a shard store: its operations, files, exports and failures. */
package wulan.engineapi.store;
