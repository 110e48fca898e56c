# Paying for matches, and `-k all` (overruled in part by [cheaper streams](cheaper-streams.md))

[cheaper-streams.md](cheaper-streams.md) overrules the room for six matches: a glance now sizes it.

## The problem

To get every match under a threshold, the manual said to raise k. Blocks were then sized as if each query had k. A
self-join of 300k x 128 with 35,808 result rows took 8 s and 3,750 files at k=10,000, against 0.8 s at k=5. And 10,000
can still be too few. How many matches there are is known only afterwards, and it differs a millionfold between queries.

## The options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Size the blocks by a sample | One query in a million may have most of the matches, and no sample finds it |
| Answer at a small k, and give the cut-off queries later steps with larger ones | Each level is another sweep of all stripes. The rows of `--approx` would depend on the levels, since the k-th row steers its last round |
| A kernel that appends to lists without bound | The shortcuts all rest on a room of k, and the owner still needs a bound |
| Plan for six matches a query. Repeat a search that fills its room, and split a block that is crowded | Chosen. Rows are those of the true k by construction, and a query with few matches pays for nothing |

A stripe searches with the largest k that its room allows the whole tile, and then with eight times that for the queries
that are full. It stops once the tile has more rows than a span may. No flag says so: the owner sees a result that is too
large, and drops the whole attempt. Tiles that a holder has joined would hide that, so it declines them.

The block is then done in quarters, each by a new owner, and the sets double again where matches are few. That needed no
change in the owner, whose attempts could always be dropped.

## Measured

Wall seconds on four busy cores, with 35,808 rows in each result.

| | k=5 | k=10,000 | Files at both | 0.3.0 at k=10,000 |
|---|---|---|---|---|
| One process | 1.9 | 2.3 | 8 | 3,750 files |
| Four workers of 500M | 4.2 | 2.9 | 55 | 15,798 files, on six |

## What is left

1. A block in passes cannot be split, since its answers wait in one file. A numbered k is still planned in full there, and
   `-k all` [begins again with smaller blocks](crowded-blocks.md) if one is crowded.
2. One query's matches are all in memory at once, whatever the plan allows.
3. Under `--distinct-on`, `verify` takes time that grows with the square of a query's matches.
