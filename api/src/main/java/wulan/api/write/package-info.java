/** The items of a write, their conditions and their results. */
package wulan.api.write;
