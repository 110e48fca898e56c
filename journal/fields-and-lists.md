# Fields of structs, and IN a list

## The problem

A trial with realistic schemas could not name `merchant.mcc` or `features.embedding` anywhere, nor test a list of tags. The only
way round was a flattened copy of the base, every night.

## Fields

`ColumnTree` numbers a schema's columns and then the fields of its structs, and readers take either number. So the pages of a
vector in a struct go through the same decoder, and filters see the same statistics.

- Not built: putting the fields into each reader's schema. The guesses at the vector and the id go by that schema, and a table
  that 0.3.0 accepts would have become unclear.
- Not built: letting each file decide what `a.b` is. A Delta table may gain a column `a.b` beside a struct `a`, and its older
  files would then give the field where they should give null. So a snapshot records the paths, and plain files must agree.
- An index compares only the mapping of the fields that it read, so a new field in their struct leaves it fresh.

300 x 500,000 x 128, with the id, the vector, a filter's column and a carried one all in one struct. These are medians of 15
alternating runs on four cores of a crowded machine, with the worst run in brackets, in seconds of wall time.

| Input | Flat | Fields |
|---|---|---|
| Parquet | 0.63 (1.02) | 0.64 (0.93) |
| Arrow | 0.63 (0.91) | 0.61 (0.84) |
| Arrow with LZ4 | 0.61 (0.90) | 0.66 (1.16) |

With LZ4 the first version took 1.5 times the CPU time, since Arrow decompressed the whole struct for each field. A batch stores
a struct just as it would an empty one followed by columns, so Arrow is now given that schema. The CPU time is then 1.01 times.

## Lists

Within one table, Arrow compares each element with the value, by the rules of `=`. `verify` does that for pairs too. A join uses
[ranks](conditions.md), with two more tests:

- **A query's list** is a set of ranges of ranks.
- **A base row's list** is a list of its elements' ranks, with 32 bits that rule out most others.

Core-seconds for 10,000 x 200,000 x 128, in single runs on the same machine. The join takes 1.7 with no condition, and 4 to 6
with `base.tag = query.tag`.

| Way to test a query's set | `NOT IN`, 50 ids | `NOT IN`, 1,000 | `IN`, 50 | `IN`, 1,000 |
|---|---|---|---|---|
| Each range in turn, or bisection above 256 | 12.9 | 68 | 8.5 | 90 |
| Two bits for each bucket of ranks, and bisection in doubt | 8.1 | 27 | 5.9 | 27 |
| The same, but `NOT IN` a small set tests only rows that score well | 3.0 | 7.3 | 4.8 | 26 |

`query.tag IN base.tags`, with five tags a row, takes 8 to 13. `IN` a long list still tests every pair. Going from the set to its
rows would be quicker, and was not built.
