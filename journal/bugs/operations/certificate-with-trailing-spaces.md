# A certificate whose lines end with spaces was refused

**Found by** the records of 0.4.0 (R59).

**How it showed.** The node did not start.

**Cause.** The JDK's parser refuses spaces after a PEM header.

**Fix.** They are removed before it reads the text.

**Cost.** None expected; not measured.

**Tests.** `NodeCredentialsTest.readsPemFilesWhoseLinesEndWithSpaces`.
