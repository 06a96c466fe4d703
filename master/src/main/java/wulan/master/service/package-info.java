/** The elected master's loop: batches requests, publishes versions and detects failures. */
package wulan.master.service;
