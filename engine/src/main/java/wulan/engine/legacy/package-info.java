/** Reads and converts the stores and segments of releases 0.1.0 and 0.2.0. */
package wulan.engine.legacy;
