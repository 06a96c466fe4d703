# The status page showed false information

**Found by** a review of the operator's procedures.

| how it showed | cause | fix |
|---|---|---|
| The badge and the title stayed green after the serving node died, or in a hidden tab | A failed poll changed only the banner, and a hidden page did not poll | The health becomes `unknown`, the page turns grey, and the status is always polled |
| The detail line kept "primary started" | Only a mouse movement wrote it | Each new map rewrites it, and a failed poll clears it |
| Refused requests counted as traffic | The plot ignored the status label | They are shown as failures |
| The plot had no gap, showed 9,930 ms for a request of 5 s, and omitted scrolls | A failed scrape left no sample; the bucket is wide; the route did not match | A gap is a sample, the histogram's sum bounds the estimate, and scrolls count |
| A replaced disk was a second node of the same name, and a closed index looked open | Neither was marked | Both are labelled |

`GET /` and `_nodes` also gave no way to tell releases apart, since their version must be that of the OpenSearch API. `build_hash` now names the release.

**Cost.** A hidden page still sends one request every 2 s, or as often as the browser allows.

**Tests.** `client-tests/status-page.test.js`, in Chromium, and `HttpProtocolTest.namesTheRelease`.
