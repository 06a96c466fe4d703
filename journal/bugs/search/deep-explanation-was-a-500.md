# The explanation of a deeply nested query was a 500

**Found by** an independent tester of 0.5.0, with a `simple_query_string` of 600 levels.

**Cause.** Each level of an explanation takes two of the 1,000 levels that the JSON writer allows.

**Fix.** An explanation of over 480 levels is a 400.

**Cost.** Explanations of 481 to about 495 levels, which fitted, are refused too.

**Test.** `DeepQueryStringTest.refusesAnExplanationThatIsTooDeepForAResponse`.
