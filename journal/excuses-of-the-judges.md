# What the judges excuse

An independent reading listed every allowance in the two judges. Each is now gone, narrowed, or follows from a promise.

## The fault run

| Allowance | Now |
|---|---|
| An APPROX job may report `exact` | Gone. The method must be that of the undisturbed run, and without `--approx` that must be the one asked for |
| Exit 4 of any command without a cluster | Only while the store is down or turns requests away, or after `--patience` |
| Any error of a reader of a replaced version during `clean --retention 0s` | Only a missing file. A reader is promised its files for the retention period, which is 0 here |
| A reader's network error in a `slow-store` seed | Stays. MinIO turns requests away for the whole seed, and the reader is another project's. What it does read is still checked |
| A worker that restarts, fails allocations or has slow scratch need not be named | Stays. It is found out after 5 s or more in one job, and these jobs are shorter. `scratch-slow` and `failing-allocations` must be named within 10 s in the simulator |

## The simulator

| Allowance | Now |
|---|---|
| Any failure of kind "unavailable" after ten crashes in the seed | Only "workers died while", after ten crashes since that job was sent |
| Any refusal for 60 s after a read-only state folder, in a storm | Only one [for a write that met it](bugs/rare-seeds.md#seed-97715-of-9a086d56), within that time |
| 25 s to name a stuck scratch | 10 s |
| Any failure where bad workers are over a quarter of the plan, in a storm | Only an error that a bad worker reported about that run. The promise is for a quarter. The product's third is slack |
| Any failure of a job that a coordinator without the output planned, in a storm | Only one that names the missing marker |
| No rows from APPROX under a threshold, with `--recall` or any rule on pairs | Gone. It must find what the same first lists give under a loose threshold, and all lists must give the exact rows |
| Quicker tiles where tuning forces very many | Stays. No time is promised for computing. The limit on waiting leaves computing out, and is the same for all seeds |

One check was wrong. Seed 37890 wanted a worker without the output share named in the report of an index that lay among the inputs. The worker had only been asked for its
opinion of another job's output. Jobs that write elsewhere are no longer held to that.

Both judges now know a `WITHDRAW` version, which must change no rows. At first they excused any number. Now each must name a job of that output that did not commit,
and none twice. The fault run allows one `SET TBLPROPERTIES` for each refresh that hides rows.

Two more checks were wrong, and each was replaced by one that checks more. Both seeds pass with the same draws and the same product.

| Seed | What the judge did | Now |
|---|---|---|
| 43742 of `a448d2e4` | It took a refused job for finished while a second client was yet to submit it. The jobs that followed it got only a client's 30 s | It waits for that retry, within the same 300 s, and holds those jobs to the same limits |
| 21983 of 0.3.0 | It threw when `clean` ended a dead draft just after another run had got the id | It goes by the run that has the id, and also checks records such as `ending.2.json` |

The simulated command without a cluster did not know the answer "unknown", and hung in seed 3599. It now exits as the real one does, which only a twin that has
ended the job may cause. At first any twin excused that. Now the twin must have stored the run's ending.

Seed 64592 of 0.3.0 was the product's fault. A worker that was 64 times slower spent 78 s on one tile, and its first loads waited behind that. A load excused a holder's
other stripes for as long as it lasted, so that stripe got no copy. With a late and overtaken load no excuse, the three jobs end at 204 s, where they had missed 306 s.

The verdict made no excuse of these seeds needless. A job that is accepted on a bare mount point still fails.

## The simulator's endings

On 0.3.0, these seeds showed a job called failed or superseded although its output had it, answers that changed after a restore, and commits on a bare mount point.
In the first versions of the verdict they found the following, which the model could not, since none lies in the rules.

| Fault | Seeds |
|---|---|
| A report with a NaN never equalled itself, so a try went round for ever | 18 of 1,500 in the first series |
| A job without its marker was called superseded by whatever folder had its path | 1 in 100 |
| A draft read one folder and marked another, and then awaited a version for good | 1 in 1,300 |
| `clean` deleted a marker that was written after its listing | 1 in 2,000 |
| A job without a cluster that had published was called failed, cancelled or superseded once its output was deleted | 1 in 5,000 |
| `cancel` dequeued a job whose parts were lost just before it would have been voided | 1 in 12,000 |
| A standby that had started before `--state` was confirmed refused to cancel an accepted job. That is older than the verdict | 1 in 25,000 |

| Allowance | Its cause |
|---|---|
| A job fails or is refused, if its output was hidden, deleted or restored since it was sent. The error must name the output, or a file in or beside it | Its parts or its marker are out of reach |
| An answer changes, if a restore took all its records | The manual says so. For `--state` alone, that must be a witness's answer |
| A job without a cluster is cancelled, fails or is not found under `clean --retention 0s`, if `clean` wrote that run's outcome, verdict, void entry or ending | That gives up every job without a cluster |
| A job whose output is gone is unknown under a later leader | One that never saw the marker may only lack the mount |

An audit found that some allowances hid bugs, and that twins never met an upheaval, since that mix failed. They do now, for tables too. These allowances are gone:

- A job whose real plan a restore took may fail, or stay unknown.
- A job without a cluster that gave up while its output was away may go on in a rerun.
- Such a job for a file may be superseded by one in the folder that replaced its own.
- Under `clean --retention 0s`, any such job may be cancelled, or lose its marker, and its id may get any refusal.

[A second judge](a-judge-of-commands.md) sees only what users do.

## Other checks

| Check | State |
|---|---|
| One miss in 500 by the lists around a sampled query | Stays. Only the mean recall is promised, and other tests check that against brute force |
| `LossesCostLittleMoreThanTheirShare` passes with a first width of 5, but not of 4 or 6 | It rested on one seed, and failed once one more read had shifted the random numbers. Three seeds gave 1.19, 1.20 and 1.10 before, and 1.20, 1.17 and 1.11 after, against 1.2. For a while it held only the mean of eight seeds to the same bounds, which was weaker. [It is now as it was](#single-seeds-miss-the-bounds-on-losses), and the mean is a second test |
| A graceful stop may cause no tile to be sent twice | It failed with the same shift. In 5 of 24 runs one tile was late and was offered again, as meant, and in four of those its holder was not stopping. So late tiles were excused for a while. An independent review called that weaker, and any tile that is redone fails the check again. The seed of the test passes |
| The bit-flip test left out a log entry of deltalake's | It is back. Of 658 flips in that entry, each left a join's rows right |
| The manual's Spark recipe is not run without PySpark | Open |
| Tests that need root skip without it | CI forbids skips |

## Single seeds miss the bounds on losses

An independent review asked for seed 0 to be held to the bounds again, beside the mean. It failed, since [a slow worker's stripes got no other copy](bugs/slow-holder-kept-its-stripes.md).
`simulate scale --workers 32 --queries 200000 --seed N` runs these trials.

| Seed | Trial | Time | Bound |
|---|---|---|---|
| 0 | One worker is ten times slower | 178.7 s, 1.18x | 172.5 s, 1.14x |
| 3 | One worker is ten times slower | 213.9 s, 1.17x | 207.8 s, 1.14x |
| 3 | A quarter die | 223.9 s, 1.22x | 219.6 s, 1.2x |

Both seeds keep the other bounds. The review saw 1.31x with seed 3, at 88da9d8. The table is of a later build.

With that fixed, the slow worker cost seeds 0 to 7 at most 1.11x, and seven of them kept all four bounds. Seed 3 missed two: 1.18x for a dead leader, and 1.16x for a pause.
That is not the blow's cost. The undisturbed run draws its victims at another moment, so it has another placement, and slower workers that share stripes set a run's pace.
The undisturbed runs took 148 to 184 s, and five seeds ended sooner after some blow than without. Copies that follow small differences of speed would narrow this, and were not built.

Among equal workers, seeds 0 to 7 all pass the checks of a slow store and of a graceful stop, and a test now holds them to that. They keep 31 of their 32 bounds on losses:
with one slow worker, seed 6 takes 164.4 s against 164.0. So those bounds still rest on one seed and a mean.
