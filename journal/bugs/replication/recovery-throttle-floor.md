# The recovery throttle did not yield below 48 MiB/s

The project's own measurements of a rebuild showed searches several times slower while the throttle was at its floor of 48 MiB/s. In the model of
`RateControllerTest`, where 15 MiB/s slows searches by a tenth, the limit stayed at that floor.

The floor is now 8 MiB/s, and the limit in that model settles below 25 MiB/s. The cost is a rebuild up to six times longer while it slows requests: 53 minutes
for a shard of 25 GB at the floor. The effect on real machines was not measured, and `recovery-throttle.md` attributes most of the slowdown there to the choice of copies.

`RateControllerTest.yieldsToSearchesThatEvenALowRateSlows` shows it.
