/** The IDs, failures, limits and units that every module uses, and the runtime of a node. */
package wulan.runtime;
