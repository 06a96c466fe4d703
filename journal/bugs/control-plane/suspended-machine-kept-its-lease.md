# A suspended machine kept its lease (R14)

**Found by** reading the guarantees, which covered pauses of any length but not a clock that stops. After a resume, the lease of 150 ms was still valid, and the node could answer stale searches.

**Cause.** `System.nanoTime` is `CLOCK_MONOTONIC`, which excludes a suspension.

**Fix.** The holder times its lease with `Scheduler.getLeaseNanos`, which is `CLOCK_BOOTTIME` on Linux. The grantors and the master keep their clock, because a stop only lengthens their waits.
Comparing with the wall clock was rejected, since a backward step hides the suspension. A hypervisor that stops every clock stays a stated limit.

**Cost.** One native call for each check of the lease. A prototype measured 30 to 55 ns, against 30 ns.

**Tests.** `SuspendedMachineScenarioTest` in the simulator, and `BootClockTest`. No real machine was suspended.
