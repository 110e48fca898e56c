# The checks judged the whole by a piece

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Two rows of one group passed in a result sorted by rank | Groups were compared within a row group | A query's groups are kept until all its rows have come |
| The steps passed a missing query | They skipped the sum of ranks if ids were positions, or under `--invalid skip` | Each part then reads its share of the queries' rows |
| Parts rejected right ties among several paths | Files were ordered by URL | By their number in the table |
| Parts rejected right results under conditions on folders | Each part typed the folders by its own share | Types are settled on the whole tables, by the join's code, and a filter sees all folders before they are shared out |
| A carried value outside the result failed the check | Every row was cast to the result's type | A value that does not fit keeps its own text |
| `combine` added up digests of two versions | A part stated no version | `kFindingsVersion`, for parts and steps |

**Tests.** The last four of `test_checks_in_parts.py`, and the last two of `test_verdicts.py`.

**Cost.** With keys or `--where`, each `--part` reads all footers, and the steps do so once. Under `--distinct-on`, a result whose queries are scattered
takes a hash set entry for each row. No join is affected.
