# Reads of a large head exhausted the heap

**Found by** a code review, and reproduced on one node with 700 MB of heap and 16 processors.

**How it showed.** Thirty-two clients each requested one member of a 40 MB document of 130,000 small members. The node ended with `OutOfMemoryError`.

**Cause.** A request reserved memory only for large values. Small members stay in the head, which every read copied and decompressed without a reservation.

**Fix.** A get or a hit reserves `http.max_response_memory` before it reads, and before it decompresses, over 1 MiB of a head. The reservation is capped at half of that limit, so that every stored document
can still be read and updated. The same load then got only 200s and 429s.

The review also named the record cache. That has a fixed size outside the heap, and holds no record of over 16 KiB.

**Cost.** Concurrent reads of such documents can get a 429.

**Test.** `LargeDocumentTest.aLargeHeadIsReadOnlyWhileOtherRequestsLeaveMemoryForIt`.
