# The documented installation and renewal did not work

**Found by** a review of the operator's procedures.

**How it showed.** Repeating `cp -r certs/node /etc/wulan/security` created `security/node/`, so the old certificate and admin secret stayed in use.
The commands also named the tarball of an earlier release.

**Cause.** `cp -r` copies into a directory that exists, and no test read these commands.

**Fix.** Both pages copy `certs/node/.`, and a test runs their commands and compares the version with the build's.

**Cost.** None.

**Test.** `InstallationCommandsTest`.
