/** The interfaces of event loops and thread pools. */
package wulan.runtime.task;
