# Spring Data could not open a point in time

**Found by** the test of clients on 0.4.0 (K105).

**How it showed.** A 400 said that `keep_alive` was `1m` in the body and `60000ms` in the URL.

**Cause.** The check compared texts. The client truncates the duration in the body to a tenth of its unit, so equal durations would not do either.

**Fix.** The body may differ from the URL by that truncation.

**Cost.** None expected; not measured.

**Tests.** `SpringDataTest`, with 60 s and 100 s.
