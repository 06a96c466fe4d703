# Coalesced polling delayed timers and tasks

**Problem.** Under CPU pressure `CoalescingIoHandler` parked for up to 3 ms. Netty's `IoHandler` must return at the next timer and on
`wakeup`, and it did neither. So each hand-off between threads could wait 3 ms, also on the `control` loop, which renews leases.

**Fix.** A pause ends at `delayNanos`, and `wakeup` unparks the thread, so only socket events are coalesced. The `control` and `state`
loops do not use the handler. A loop that gets many tasks from pools now pauses less; the effect on CPU time was not measured.

**Test.** `CoalescingIoHandlerTest` gives the handler an interval of hours. Both cases time out without the fix.
