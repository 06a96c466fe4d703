# File copies never finished under a low throttle

An independent test of recovery ran four file copies from one node at 10 KB/s. After 137 KB, no byte arrived for as long as it watched.

The source did not answer a request that waited for the throttle. The target timed out and asked again, each request took a permit of its own, and the
queue of permits only grew. The source now keeps one permit for each chunk, and answers a waiting request as pending every 2 s. It costs nothing, and the messages are unchanged.

`FileCopyTest.concurrentFileCopiesCompleteUnderAVeryLowThrottle` shows it.
