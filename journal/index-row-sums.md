# An index's rows add up to its base's

**Problem.** [A refresh dropped rows](bugs/refresh-dropped-moved-rows.md), and nothing noticed. The one check covered only the rows that a job had read, and not those that it kept.

**Choice.** Readers give a count and a sum of hashed source rows for each base file. The manifest keeps them while the file is unchanged. Writers add up
what their runs hold, without looking at those sums, and the commit needs both totals to agree. A join checks the counts against the base's files and the
index's, and the log's files, deletion vectors and moves against the mark of that commit. Each row that it reads must be from a file of the manifest.

| Other option | Why not |
|---|---|
| Compare with the footers' counts alone | They say nothing under a filter or `--invalid skip`, and one row can stand in for another |
| Name the moves in `_manifest.json` | It is written before the runs. The log's entry comes after them, so it names the moves, in 40 bytes each |
| Let each join add up the hashes too | It needs a receipt for every chunk, so kept stripes would have to be read again |

**The check alone stops the bug.** A scratch copy of this change found moves by listing again. All 300,000 rows of an index had moved, and one of its four files of moves was deleted.

| Program | Join with a narrower filter | Refresh |
|---|---|---|
| Before | Exit 0, wrong rows | Exit 0, 224,353 rows |
| This change, with the cause put back | Exit 3, "holds a row that is not from its base" | Exit 3, "do not add up to the base's" |

**Cost.** None that shows. These are wall / CPU seconds on 300,000 rows of 32 dims, alternately, on three busy cores. All joins had one digest.

| | Before | After |
|---|---|---|
| Build | 0.47 / 0.53, 0.44 / 0.56, 0.42 / 0.54 | 0.45 / 0.52, 0.43 / 0.53, 0.42 / 0.54 |
| Refresh, all rows moved | 0.40 / 0.42, 0.36 / 0.44, 0.40 / 0.43 | 0.40 / 0.47, 0.37 / 0.42, 0.32 / 0.45 |
| Join, narrower filter | 0.38 / 0.54, 0.42 / 0.58, 0.57 / 0.60 | 0.35 / 0.49, 0.37 / 0.56, 0.33 / 0.54 |
