/**
 * Decides, on the node that receives a search, a get or a write, whether it starts, waits or gets a
 * 429. See journal/decisions/admission.md.
 */
package wulan.coordinator.admission;
