# What a spare copy costs, and faults against 0.3.0

## A copy that gives way

With [lots of chunks](full-run-on-the-new-path.md#what-stands-in-the-way), one simulated graceful stop scored a tile twice. The lots were not the cause:
without them, 4 of 37 other seeds failed too. The first guess, a race with the leaving worker, was wrong as well. In two of the four, no worker had left yet.

To make room for a relief, the leader takes a spare copy from a worker. Owners took that for the loss of every tile that they had sent there, though the holder went on scoring those.
And a tile that it had only claimed was dropped without a word. Now a claim keeps its stripe, a holder declines what it cannot score, and an owner waits until it would
remind the holder anyway. None of 59 seeds fails. Waiting until the tile is late was rejected, since a tile that is really lost would then wait twice as long or more.

## A copy that had the base read again

A relief was always gathered from the readers, to spare the holder that is behind. A plan that keeps its stripes has no readers, so on a real fleet about 280 such copies had the whole base read again, for 400 s.
Now the holder gives the stripe unless every chunk has a keeper or is being read. The simulator shows the old reading and its end. No fleet has run it.

**Still open:** if the only holder of a kept stripe is lost, or sits out for lack of CPU time, the whole base is read again. So it is if all of a copy's sources fail.

## Chunks and listings

The limit of 32,365 rows is what the working memory holds. One row more was charged three times both reads, or 200 MB. So merely rounding a chunk up to half a file
took the plan for 356 workers from 3,204 stripes to 5,340. Now a chunk may grow by a sixteenth to a whole share of a file, and is charged only its growth.
That gives halves on 356 and 400 workers, and changes nothing on 500 and 600. **Its gain is not measured.**

A table's commit lists its parts four times, not twice. **All four stay**, since each guards another step:

| Listing | If a part is missing | Without it |
|---|---|---|
| Beside the read-back | Its task runs again | A worker with a wrong mount would read back its own disk, and the job would fail |
| In the rehearsal | The job aborts | A verdict to commit could name a part that went during the read-back |
| Before the log entry | The run is voided | Readers could meet a broken version |
| After it | The version is undone | It would stay broken |

## Faults against 0.3.0

Eight local workers shared four cores, with the two programs in turn. The machine had a load of 40 to 120, and one program's undisturbed time varied by up to 1.9 times.
These are seconds: the median, and the range. Every result had the digest of one process.

| Job | Fault | Runs | 0.3.0 | Now |
|---|---|---|---|---|
| EXACT | None | 3 | 12.2 (10.6 to 13.4) | 12.1 (11.4 to 12.6) |
| | Six of eight are lost | 3 | 30.6 (28.7 to 34.1) | 27.2 (20.9 to 28.7) |
| | One is replaced each second | 3 | 16.5 (15.9 to 16.8) | 15.7 (14.6 to 18.4) |
| | A power cut | 3 | 16.6 (16.1 to 17.4) | 15.2 (13.0 to 17.7) |
| | Two grow to eight | 3 | 12.6 (11.7 to 12.9) | 12.3 (12.2 to 12.8) |
| | 200 small jobs | 3 | 5.5 (5.4 to 6.8) | 5.6 (4.7 to 5.7) |
| APPROX | None | 8 | 8.0 (6.7 to 11.2) | 8.4 (6.5 to 12.4) |
| | Six of eight are lost | 4 | 21.7 (18.8 to 24.3) | 20.5 (7.4 to 30.3) |
| | A rolling restart | 8 | 8.3 (7.0 to 9.1) | **9.1** (6.9 to 11.0) |
| APPROX in passes | None | 7 | 8.1 (6.0 to 8.5) | 8.1 (7.8 to 9.3) |
| | Two grow to eight | 4 | 10.0 (8.4 to 11.4) | 9.5 (8.0 to 12.4) |

The run of 7.4 s probably ended before its loss. The bound was 10%, and **the rolling restart is just at it**. These rows are the faults that looked worst in a first round. The others ran once, and were at most 8% slower, but for an urgent job of 0.3 s against 0.2.

## Three shapes that still miss

Each ran twice on six cores, at a load of up to 200. Nothing was changed for them.

| Shape | Target | 0.3.0 | Now |
|---|---|---|---|
| 128 small workers, EXACT, core-seconds | Half | 117, 106 | 127, 99 |
| The same, APPROX | Half | 44, 59 | 52, 45 |
| One of six has a third of its core, over the floor | 1.3 | 1.60, 1.39 | 1.47, 1.45 |
| One worker has four of six cores, over six equal ones | 1.3 | 1.00, 1.00 | 1.26, 1.29 |

The crowd's profile is flat: half is our own code, whose largest function has 13%, and the kernel and the C library have a sixth each.
The last row flatters both programs, since a loaded machine slows its floor. Their times were alike, 10 to 12 s. The planner leaves the two small workers out,
since it would give all three the memory of the smallest. A larger share for a larger worker needs a bound on stripes for each worker, where a plan has one for all.
