# An empty variable discarded the zone of the file

**Found by** an independent test of the operator's tools. With an empty `WULAN_ZONE`, a node started without the zone of its configuration file.

**Cause.** The zone was exempt from the check for empty values, because a node needs none.

**Fix.** An empty variable is an error if the file has a zone. Other empty zones stay valid, so that `zone: ${ZONE:-}` keeps working.

**Cost.** A node that ran with both settings does not start until one is removed.

**Test.** `OptionDefaultsTest.refusesAnEmptyZoneOnlyIfItOverridesTheFile`.
