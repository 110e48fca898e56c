# Checking saved work by its content

Saved work was trusted by a hash of some of its inputs, and one forgotten input [cost joins up to 44% of their
pairs](bugs/two-deals-with-one-name.md).

| Option | Verdict |
|---|---|
| Add the input to the hash | The next forgotten one would be as silent |
| Hash all fields but listed exceptions | Chosen. But the layout has about 30 that only set the pace, and an exception can be wrong too |
| Use kept findings at once, and restart a worker whose findings prove to differ | Not built: it would have passed them on by then |
| Relay each finding as in a cold job, and reuse the kept one if it is equal | Chosen. The job's one task decides, with no new message |
| A sum of fingerprints for each query | Not built: a revision may repeat a pass, which would count twice |
| For each stripe and sweep, its fingerprint times the sum of its queries' hashes | Chosen. A repeated pass replaces its sums |

The sums do not see a stripe that wrongly clears a query, nor a fault in merging.

## With the cause put back

A scratch build dealt by `chunk_rows` again, which no name covers. Each row is one run of the seven scripts that had shown the bug
on real clusters. Whether a stale stripe gets used is partly chance.

| Checks left in | Right rows | Failed, with no commit | Wrong rows |
|---|---|---|---|
| All | 7 | 0 | 0 |
| Only those of the whole: kept findings, stripes and waypoints are trusted | 5 | 2 | 0 |
| The same, without the check of each answer's fingerprint | 4 | 2, both EXACT, by the sums | 1, APPROX |

So the checks of the whole stop the bug alone, and APPROX needs the check of each answer.

## Cost

EXACT, 30,000 x 200,000 x 64, k = 10, 24 stripes of lists, in one process on four cores of a busy machine. The runs alternated, and
all digests were equal.

| Program | Seconds (CPU seconds) |
|---|---|
| Before | 0.62 (1.83), 0.62 (1.87), 0.60 (1.85) |
| After | 0.59 (1.80), 0.64 (1.97), 0.61 (1.78) |

A job with kept stripes now also waits for its findings to be relayed. That was not timed.
