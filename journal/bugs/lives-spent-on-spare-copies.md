# Workers spent their whole lives on loading spare copies

**Found by** a change of one figure in the simulator's test of short lives.

**How it showed.** Eight workers lived 4 s each. With 0.55 s for a computation, an `--approx` job of 54 s had not ended after 1,000 s. After 180 s, it had 2,704 loads of stripes behind it, and 13 tiles in finished blocks.

**Cause.** The plan gave every worker all eight stripes, and each replacement got that whole share. A holder takes no tile while it builds a stripe, and eight builds took 4.4 s.

**Fix.** Under churn, once a worker leaves at less than twice the time of recent loads, shares are those of three copies at most. The full ones return when the churn ends.
Churn alone is not enough, since a rolling restart should keep the copies that save the network.

| Seconds for a computation | Undisturbed | Before | Three copies | Two, from the start of the churn |
|---|---|---|---|---|
| 0.45 | 43 | 237 | 45 | 45 |
| 0.55 | 56 | Over 1,000 | 62 | 56 |
| 0.7 | 64 | | 100 | 75 |
| 1 | 89 | | Over 400 | |

These are simulated seconds, of one run each. Two copies are quicker here, where workers go by age. Among random deaths, both would often be lost within one load, and the base be read again.

**Still open.** A job hardly moves if even the smaller share takes most of a life, as in the last row. Most plans give a worker only one or two stripes, so this fix does little for [the cost measured on real workers](../churn.md).

**Tests.** `ShortLivesTest`, whose `KnownIssue` case has the last row, and `Placement.SharesAreSmallerFromAShortLifeUntilTheChurnEnds`.

**Cost.** While it applies, stripes have fewer copies, and more tiles cross the network. Nothing changes without churn.
