# One row for each group

## The problem

In a trial with merchants of several vectors each, a query's top 20 rows held 2.3 merchants. Even k=1,000 with SQL afterwards left
queries short, since one merchant may have thousands of rows.

## The design

The best row of each of the best k groups is also among the best k groups of its own stripe. So stripes answer as before, the owner's
merge drops later rows of a group, and the k-th group's merit is a true floor.

- **Keys travel whole.** A hash of 64 bits would be shorter, but a collision would silently drop a group. The kernel has only a stripe's own numbers.
- **Floors are still guessed from estimates**, now from each group's best. Scoring every leader at once would be simpler, but costs a
  float64 score, and on scratch a read, for each rise of the floor. That is done only when the waiting candidates overflow.
- **A row is dropped once another of its group is surely better.** A guess would drop more, but the check at the end of a search sees only the floor, and could not tell that such a guess was wrong.
- **k is at most the stripe's number of groups.** With ten groups and k=20 there would otherwise be no floor at all.
- **Equal rows** share a slot, and are linked a second time by the first row of each group.

## What it costs

320k x 4M x 64, k=20, with Zipf groups of up to 4,000 near rows, on 4 hardware threads of a busy Xeon: 1.9 times the plain exact join. The
profile has the plain join's shape, since the 20th group lies much further away than the 20th row. Counting groups is 8% of it.

| Tried | Result |
|---|---|
| Counting groups only once a quarter of the candidates are new, in place of a 32nd | 8.2% of the profile became 6.6%. Not kept |
| A table of groups with no branch on whether one is new | Kept. Single runs before it gave 2.03 and 2.06, and three after it 1.93 in CPU time, which is within this machine's noise |

Under APPROX it is 2.8 times. Of that profile, 40% is the scan and 17% the counting.
