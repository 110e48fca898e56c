# Five inputs were guessed at, and gave wrong rows

**Found by** two independent tests of the input connectors. Each case exited 0.

| How it showed | Cause | Fix |
|---|---|---|
| Under `--match-on`, the folder `code=7` matched `code=007`, unless its table also had a folder such as `code=099` | Folders that were all plain integers passed for a column of numbers | Two sets of folders match by spelling. If that would part 7 from the other table's only spelling of it, the job is refused |
| A tensor of (tokens, d) was joined as one vector | Its extension type gave way to the flat storage before anything looked at the shape | It is refused, as nested lists are |
| A table with a pandas `RangeIndex` got positions for ids after a tool had split it | The stale note was dropped, and the lone column passed for vectors alone | It is refused, unless `--row-ids` is given |
| `part_10_ab.npy` came before `part_2_cd.npy` | Only names that were alike but for their numbers were compared | Neighbouring names are also compared up to the first number that differs |
| A Delta table partitioned by bytes matched nothing | deltalake writes each byte as `\u00XX` | That form is decoded |

**Tests.** One for each, in `tests/e2e/inputs/test_input_paths.py`.

**Cost.** None on the path of rows. Jobs that relied on one of these guesses are now refused, with the remedy.

An independent test of that fix found that folders `store=7` and `store=7.0` then never matched, with exit code 0. Any
spelling of a whole number now counts, also where both tables have fractions. The test is `test_folders_of_codes_match_by_their_spelling`.
