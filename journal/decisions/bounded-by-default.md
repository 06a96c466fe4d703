# Options and token filters are bounded by default

## Problem

Each library got a limit after its first crash, and the next feature bypassed it. In 0.4.0, one request ended or blocked nodes through ICU (F8, F10), a `simple_pattern` (F9),
the decompounder (L15), a locale tag (V103) or a date format (V104).

## Design

- **Options.** `OptionLimits` allows 1,024 characters. `JsonOptions.findString` and `DefinitionLimits` apply it to every option, and a caller that reads data asks for `findText`.
  Stored mappings, alias filters and saved searches are parsed in `OptionLimits.parseAccepted`, so they keep opening.
- **Filters.** `FilterGuard` wraps every token filter whose type is not declared to be linear. It limits the input token's length, reports growth to `ExpansionLimits`, and
  charges emitted tokens to the request's `StepBudget`. The budget grows with the text's offsets and not with a filter's input, or else a chain that doubles tokens would fund itself.
- **Work inside one token** is invisible to that guard. `IcuNormalization` works in pieces of 512 characters, `IcuTransformFilter` meters the text that ICU edits, and `beider_morse` is charged an estimate.
  Lucene's `simple_pattern` tokenizers are quadratic for `a*b` on a run of `a`, and cannot be metered, so `AutomatonTokenizer` replaces them.
- `ArchitectureTest.onlyItsWrapperPassesTextToALibrary` allows the pattern, locale, date, number format and ICU calls only in their wrappers, or on constants.

## Options that were rejected

| option | why |
|---|---|
| Refuse long runs of combining marks | A stored text, and one that only a highlighter analyzes, cannot be refused, and would stay quadratic. Pieces bound them too, and change only the order of over 512 marks. |
| Insert U+034F, as Unicode's stream-safe format does | `nfkc_cf` removes that character before it sorts the marks. |
| Pass a long compound through unchanged | It changes the terms of stored texts, so a replaying copy would differ from one that has indexed them. |
| Limit the number of parts of a transform | One part can be a compound itself, and a long token is quadratic with one part. |
| Guard every filter | `lowercase`, `asciifolding` and `stop` are on the path of every write, and are linear. |

## A wrong guess

The first version also exempted the stemmers and the normalizations of languages. A probe of 58 components with 20 awkward texts of 200,000 characters showed that they are quadratic in a token's length:
validating and indexing one took 8 s with `brazilian_stem`, and 2.5 s with `arabic_normalization`. The `classic` tokenizer took 56 s for `a-a-a-…`. The guard now charges the square of
each input token's length, and `RescanMeter` charges the lookahead of the generated scanners.

## Figures

The estimate for `beider_morse` comes from 200 random words of each shape, on a busy machine: 54 µs for 3 letters, 105 µs for 7, 437 µs for 20, 2.8 ms for 64, and 11.6 ms for
50 letters after four prefixes.

Lucene's token stream for a text of 100 words took this much CPU time, in three alternating runs on a busy machine. A write runs it only for words that `WordCache` lacks, except with ICU.

| analyzer | 0.4.0 | now |
|---|---|---|
| lower case, folding, stop words and stems, measured before stemmers had a guard | 15 to 25 µs | 21 to 28 µs |
| `edge_ngram`, with a guard | 38 to 48 µs | 46 to 63 µs |
| `icu_analyzer` | 27 to 44 µs | 48 to 57 µs |

## What remains

A committed text has no limit of steps in a filter, because 0.4.0 had none.
