# An HTTPS node accepted the origin `http://HOST`

**Found by** the records of 0.4.0 (R46).

**How it showed.** Only `Sec-Fetch-Site` kept out a page that was served without TLS from the same host.

**Cause.** `OriginGuard` did not know the scheme of its node.

**Fix.** A node with TLS accepts only `https`. One without still accepts both, because a proxy can terminate TLS for it.

**Cost.** A page behind a proxy that removes TLS can send no request with an `Origin` header.

**Tests.** `SecurityTest.refusesThePlainHttpOriginOfItsOwnHost`.
