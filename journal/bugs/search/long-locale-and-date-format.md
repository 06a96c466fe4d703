# A long locale tag or date format ended nodes (V103, V104)

**Found by** the review of what 0.4.0 assumes about the JDK. A `boundary_scanner_locale` with 20,000 variants exhausted the heap of three nodes, and a `format` of 70,000 `[` overflowed the stack while the response was rendered.

**Cause.** Options had no limit, and `HttpExchange.renderResponse` did not catch a `StackOverflowError`.

**Fix.** `OptionLimits` allows 1,024 characters by default, `LocaleTags` reads at most 16 subtags, and a highlighter uses only the language. Rendering turns a stack overflow into a 500.

**Cost.** None measured. **Test.** `ValueRulesTest.refusesAnOptionThatIsTooLongForItsLibrary`, and `ArchitectureTest`.
