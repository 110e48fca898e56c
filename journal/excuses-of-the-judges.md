# What the judges excuse

An independent reading listed every allowance in the two judges. Each is now gone, narrowed, or follows from a promise.

## The fault run

| Allowance | Now |
|---|---|
| An APPROX job may report `exact` | Gone. The method must be that of the undisturbed run |
| Exit 4 of any command without a cluster | Only while the store is down or turns requests away, or after `--patience` |
| Any error of a reader of a replaced version during `clean --retention 0s` | Only a missing file. A reader is promised its files for the retention period, which is 0 here |
| A reader's network error in a `slow-store` seed | Stays. MinIO turns requests away for the whole seed, and the reader is another project's. What it does read is still checked |
| A worker that restarts, fails allocations or has slow scratch need not be named | Stays. It is found out after 5 s or more in one job, and these jobs are shorter. `scratch-slow` and `failing-allocations` must be named within 10 s in the simulator |

## The simulator

| Allowance | Now |
|---|---|
| Any failure of kind "unavailable" after ten crashes in the seed | Only "workers died while", after ten crashes since that job was sent |
| Any refusal for 60 s after a read-only state folder, in a storm | Only the refusal that names it. A storm delays its delivery |
| 25 s to name a stuck scratch | 10 s |
| Any failure where bad workers are over a quarter of the plan, in a storm | Stays. The promise is for a quarter. The product's third is slack |
| Quicker tiles where tuning forces very many | Stays. No time is promised for computing. The limit on waiting leaves computing out, and is the same for all seeds |

One check was wrong. Seed 37890 wanted a worker without the output share named in the report of an index that lay among the inputs. The worker had only been asked for its
opinion of another job's output. Jobs that write elsewhere are no longer held to that.

Both judges now know a `WITHDRAW` version, which must change no rows.

## Other checks

| Check | State |
|---|---|
| One miss in 500 by the lists around a sampled query | Stays. Only the mean recall is promised, and other tests check that against brute force |
| `LossesCostLittleMoreThanTheirShare` passes with a first width of 5, but not of 4 or 6 | It rested on one seed, and failed once one more read had shifted the random numbers. Three seeds gave 1.19, 1.20 and 1.10 before, and 1.20, 1.17 and 1.11 after, against 1.2. It now holds the mean of eight seeds to the same bounds |
| A graceful stop may cause no tile to be sent twice | Wrong, and it failed with the same shift. In 5 of 24 runs one tile was late and was offered again, as meant, and in four of those its holder was not stopping. No tile may be lost, as before. Late ones are counted apart, and must be fewer than the workers that stop |
| The manual's Spark recipe is not run without PySpark | Open |
| Tests that need root skip without it | CI forbids skips |
