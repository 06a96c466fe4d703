/** The rules that decide the versions of a write, and whether it is a version conflict. No I/O. */
package wulan.replication.version;
