/** The disk interface, and small durable records on it. */
package wulan.runtime.disk;
