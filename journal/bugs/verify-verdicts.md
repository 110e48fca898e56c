# `verify` passed wrong results, and failed right ones

**Found by** an independent test of the checking commands, and the project's own records.

| How it showed | Cause | Fix |
|---|---|---|
| Reversed ranks passed | Only adjacent rows were compared | Ranks that lie apart wait for each other in `Seams` |
| A forbidden neighbour passed outside the sample | Only brute force knew the keys | `PairRules` holds the keys and the excluded pairs, and a further pass checks every pair |
| In parts, made-up rows passed under APPROX, and repeated base rows failed | A part saw only its share's matches, so the jury guessed which were real | Each part reads all the sample's matches, and confirms those in its share of the base. The guess is gone |
| In parts, `--invalid skip` ended with exit 3 | A part took the dims from its own files | It takes those of the whole table |
| A partition with converted ids was refused | Scales had to be equal | Any numbers may stand for numbers in a partition |
| A base that was named by a link, or copied, gave exit 7 after an append | The record was ignored unless the path's text matched | Links are followed, and faults under any other path give exit 3 |
| A result that `RESTORE` had brought back gave exit 7 | The latest job's record was used | That of the job whose files the log added last is used. Going by the live files failed after an `OPTIMIZE` |
| In parts, a changed input gave exit 7 | Only the whole check asked | `combine` asks too |
| A `.parquet` result gave exit 7 once an input file was deleted | It had no record | Its footer now has the notes that a commit has |

**Tests.** `tests/e2e/checks/test_verdicts.py`.

**Cost.** None on the path of a join's rows. Under options that forbid pairs, `verify` needs 24 bytes more for each input row, and reads the result's ids twice.
A query with under k rows keeps about 100 bytes for its last one.
