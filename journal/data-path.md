# The data path: change it in place, or build a second one? (overruled by [sweeps](sweeps.md) and [inboxes](inboxes.md))

The steps below are back in the tree. They pay only together, and with [the rule from a quarter](rule-from-a-quarter.md).

## The problem

In [the full job](full-run.md) a worker runs our own code for under a quarter of the time. Barriers follow the last read, scoring fetches values at random from the disk, and hot stripes are copied only once they are late.
A model of a new path gives 476 s in place of 804. There, readers push rows and routed queries to holders' logs, and a holder searches whole stripes in two sweeps. Its skeleton took 1.28x less CPU than the product on one machine.

## The options

| Option | For it | Against it |
|---|---|---|
| A second path, with logs, subscriptions, inboxes and buckets, which then replaces the first | Its skeleton is measured | Second rounds, short queries, carried columns and a calibration that finds no rule all still need tiles. Each option and fault must be built again |
| Change today's path in steps | Holders already pull each chunk once while the store is read, which is a subscription. Claims already share a hot stripe among its copies. Every step keeps the digests | Each step must pay alone |

I chose the second, and guessed that two steps would give most of the gain: cutting stripes by the training sample, and a holder that loads one stripe's values at a time. **Both guesses were wrong.**

| Step | Commits | Its own gain | Why it is not in the tree |
|---|---|---|---|
| [The elevator](sweeps.md) | `23a0b062`, `4c8f99c2`, `05899522` | About 1.08x less CPU, on a busy machine | Fetching was only 5% of the CPU there. It reads 4 to 6 times the bytes from disk, ships more, and deletes nothing. Only real disks can judge it |
| [Cutting by the training sample](deal-from-samples.md) | Built since | | The largest stripe is 1.19 to 1.41 times the mean, and a plan has room for 1.125 |
| One tally after the last read | `2e988678` | None on 24 local workers. An estimated 14 s of the full job | With these three steps, a slow worker breaks the bound of `LossesCostLittleMoreThanTheirShare`. The cause is not known |
| Mending a stripe that is too large | `1eeee847` | Half of the bytes, on a base with a new topic at its end | Likewise |
| Copies from a routed sample | `b8313d72` | 7% of the bytes. On text, the misplaced load falls from 0.24 to 0.06 | Likewise |

`a0ad7738` took them all out, so `git revert a0ad7738` brings them back. Raise the generation then, since the steps of a plan differ.

## What follows

- **The two failures have one cause: a stripe must fit a planned place in memory.** If a holder could drop codes and search a stripe in pieces, a sample's error would be harmless, passes could go, and stripes could be large. That step should come first.
- **The CPU is not where the design looked.** Of 271 core-seconds on the slice, 160 are the search and 81 the system's, mostly for fresh pages while the base is written. The skeleton reuses its buffers. Nobody has tried that, or direct writes, in the product.
- **Most of the modelled gain is waiting, not CPU:** the rule from a quarter (86 s), the barriers and the tails. One machine cannot show those, so the rehearsal on real ones should judge each step.
