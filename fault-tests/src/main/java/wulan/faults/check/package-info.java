/** Checks a recorded history against the guarantees. */
package wulan.faults.check;
