# What the manual keeps

**Problem.** A trial by a new user found the manual of 0.3.0 too long, at 318 KB with 1,573 table rows. During the work on 0.4.0 it grew to 476 KB, because each fix added a row and each change its own figures.

| option | result |
|---|---|
| Sort the pages into guides, reference and internals | This was done first. Pages became easier to find, but not shorter. |
| Shorten each sentence | Rejected. The sentences were already terse, and many were hard to read for that reason. |
| State each rule once, and move its cases and constants out | Chosen. |

The manual keeps what a client or an operator can observe or must do: promises, requests, errors, limits and procedures. The internals keep each invariant with its reason.
[`details/`](../details) has the internal constants and the rarest cases, and [`measurements/`](../measurements) the figures of earlier builds. What applies only to old data is on one page.
Lists of differences from OpenSearch became the rules that explain them, such as "a text matches itself".

**Check.** A script listed every name in backticks that the old pages had and the new ones lacked. It found about 15 omitted parts of the API, such as `stored_copies` and `include_named_queries_score`, which were put back.
