# Options were misread in silence

**Found by** independent tests of the command line and of its guards.

**How it showed.** `--base-version ""` read version 0, and `010` read version 8. `--row-ids` won over `--base-id-column`. `--base-columns '[x]'` carried `x`.
`--retention 6M` was six minutes. While fixing those, we found that `--job-id= --approx` named the job `--approx`, and that `--match-on ,b` dropped the empty name.

**Cause.** Values went through CLI11's conversions, which know octal, hexadecimal, lists in brackets and empty defaults. Guards had been added to single options.

**Fix.** `ParseArguments` refuses an empty value for every option, and passes brackets on as typed. Every whole number goes through `WholeNumber`. One table's id
column overrides `--row-ids`, and the two are refused together for the same tables. A duration with `M` is refused.

**Tests.** `tests/e2e/usage/test_arguments.py`. One test goes through every option in every command's help, so a new option cannot miss the parser.

**Cost.** None.
