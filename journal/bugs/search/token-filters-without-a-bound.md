# Token filters expanded one token, or ran, without a limit (L15, R41)

**Found by** the tester of the limits of 0.4.0: a `match` of 3 MB through `dictionary_decompounder` ended its node. That 1,000 long words under `beider_morse` took 2.5 s was a known issue.

**Cause.** Tokens were counted only at the end of the chain, after a filter had listed all parts of a token. A chain could also multiply tokens and then remove them all.

**Fix.** `FilterGuard` limits each filter's input and charges its output, and `beider_morse` is charged for each word. See `journal/decisions/bounded-by-default.md`.

**Cost.** A request with about 5,000 ordinary words, or 160 long ones, under `beider_morse` is a 400. **Test.** `FilterLimitsTest`.
