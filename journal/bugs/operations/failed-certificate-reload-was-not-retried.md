# A failed reload of the certificates was never retried

**Found by** reading the code.

**How it showed.** Only in a test. After one failed read, a node kept its former certificate and admin secret until the files changed again. A repeated `cp` of the same files, or a clock before the certificate's start, has that effect.

**Cause.** `NodeCredentials.reloadIfChanged` recorded the files' text before it loaded them, so that it logged a failure once.

**Fix.** It records the text after a successful load, and logs a failure unless it equals the previous one.

**Cost.** Unusable files are loaded again every 5 s. Not measured.

**Test.** `NodeCredentialsTest.retriesUnchangedFilesAfterATransientFailure`.
