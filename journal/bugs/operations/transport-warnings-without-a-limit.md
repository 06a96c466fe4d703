# Each foreign connection to the transport port logged a warning

**Found by** the records of 0.4.0 (R48).

**How it showed.** 200 connections logged 200 lines.

**Cause.** No limit applied to a wrong preamble, nor to a failed TLS handshake or an undecodable message.

**Fix.** All of them share one `LogLimiter` for each lane, and the next line counts the suppressed ones.

**Cost.** Beyond 10 lines a second, the address of a peer is not logged.

**Tests.** `SecurityTest.limitsTheWarningsAboutForeignTransportConnections`.
