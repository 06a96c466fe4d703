# Word lists kept byte order marks, line ends and comments

Lists cannot be files, so users split a file into lines and send those. Every element was used unchanged: `"\ufeffyang"` and `"dan\r"` removed no stop word,
and a comment after a byte order mark became a synonym rule. Six of nine lists in one public collection start with that mark.

`ListLines` now reads every list. The tokens of an existing index must not change, so this is analysis version 4. The options `format` and `ignore_case`, and comments
in `mappings`, need that version too: a node of 0.3.0 could not build such an analyzer.

Stripping every element alike was wrong in three places:

- `tokenize_on_chars: [" "]` names a space, so an element of one character is kept.
- A `mapping` rule can map a literal byte order mark or no-break space, so rules keep both before `=>`.
- Spaces are significant in a regular expression, so `patterns` lose only a byte order mark and a line end.

`#& => dan` is a comment, because that is how a rule is disabled, and `# => no` is a rule. In a word list, a comment needs a space after the `#`, because `#tag` can be a word.
