# Creating a credential revoked another

**Found by** a review of the operator's procedures.

**How it showed.** `create-key` with the name of an existing credential succeeded, and the site's secret stopped working at once.

**Cause.** The master stored the credential whether or not the name existed.

**Fix.** An existing name is a 409.

**Cost.** A rotation needs a second name, or a deletion first.

**Test.** `SecurityTest.refusesAnExclusionInAGrantAndAnExistingName`.
