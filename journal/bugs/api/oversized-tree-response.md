# A metadata response over the size limit was a 500

**Found by** a test of the limits on metadata.

**How it showed.** `GET /listings-*/_settings` with a synonym list of 1 MB on 120 indices answered `io_exception`, and logged a stack trace.

**Cause.** Jackson wraps any exception of the output stream while it writes a tree, so the 400 of the limit was lost.

**Fix.** `ResponseFormat` unwraps it.

**Cost.** None.

**Test.** `ResponseFormatTest.refusesATreeOverTheSizeLimitWithItsOwnFailure`.
