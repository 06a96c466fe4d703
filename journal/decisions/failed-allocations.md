# One oversized allocation fails only its task

## Problem

With `-XX:+ExitOnOutOfMemoryError`, a search that asks for one array beyond the free heap ends its node, although nothing else lacks memory. The [heap guard](heap-guard.md) gets no check and no time for a report, so the search then ends every copy.

No rule for retries can prevent that. The coordinator sees no message and then a disconnect, exactly as after `kill -9`, where it must retry. It also hedges after 50 ms of silence, and the full collection before the error takes longer.
`FatalSearchTest.doesNotRetryASearchThatEndsItsNodeWithoutAReport` stays an expected failure for that reason. So the node must not exit.

## Options

| option | verdict |
|---|---|
| Remove the flag, and catch the error | Any thread can get it, and libraries swallow it, for example in the middle of a replicated write. |
| `-XX:OnOutOfMemoryError`, to tell the peers why the node exits | The hedge has left by then. |
| **Decide in the JVMTI event `ResourceExhausted`** | Chosen. The JVM raises it on the allocating thread before the error exists, and the foreign function API reaches it without a native library. |

`OutOfMemoryHook` lets the error be thrown only in a guarded task, and only while over an eighth of the heap is free. The allocation is then larger than any budget of shared structures, such as all tails, so it belongs to the task.
The task fails with a 429 even if a library swallows the error. In every other case the hook exits with the status 3, as the flag did.

**Wrong guess.** The first hook called `Runtime.halt`. In a heap full of small objects, linking that call allocated, which raised the event again after each full collection, and the process did not exit for tens of seconds.
The hook now calls `_exit`, and runs its whole path once at the start, with `abs` in its place.

## Cost

No work is added to an allocation, and a guarded task reads one more field. The failing allocation still costs a full collection on each copy that is asked.
A node does not start on a JVM without JVMTI. `-XX:+ExitOnOutOfMemoryError` in `WULAN_JAVA_OPTIONS` restores the earlier behavior.

`OutOfMemoryHookTest` runs both outcomes in real processes. No request is known that reaches the hook.
