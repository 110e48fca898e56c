# A glob took other files than a shell would

**Found by** an independent test of inputs.

| How it showed | Cause | Fix |
|---|---|---|
| In `run[1]/`, `data/*` joined the files of `../run1/data` | The whole path was the pattern, with the working folder and any link's target | The name of a folder that exists is no pattern, in Python too. One such as `run?`, which matches both itself and another, is refused |
| `city=????` left out `city=Köln` | `fnmatch` matched bytes | Each letter is first turned into one byte, in the same order. A UTF-8 locale may be missing on a node |
| `t/*/` took the files in `t` too | The final slash was dropped | The command line turns that into `t/*/*` |

We did not escape the working folder in the recorded path. Plans, indexes and guards all compare that path as it is.

**Tests.** `tests/e2e/inputs/test_wildcards.py` and `tests/python/test_wildcards_in_paths.py`.

**Cost.** One more look at a local glob's first wildcard. A name with `?` or `[` is refused if it has over 63 different letters beyond ASCII.

**An independent test of that fix** found the first two rows below, and we found the others.

| How it showed | Fix |
|---|---|
| `--base 't/*/' --out t/res` was accepted, and spoilt its input. So was `t/*/*` | The guard matches the glob against a part's path too |
| On S3, `size=?/` took `size=M` beside the folder of that very name | It is refused, since it has two meanings |
| `t/*/b/../x` counted as `t/*/x` | It is refused |
| `[[:alpha:]]` left out `ö` | It is refused at such a name, since a shell's answer depends on its locale |

The guard's first sample path was `data/job/part.pq`. Another test showed that this refused a sound `t/**/part*`, and a third that it ignored the job's id. It now has the form of that job's parts, with zeros for the random digits.

The first test also showed that a job from before the upgrade keeps its files, and that its retry with `t/*/` has other options. The glob's meaning has changed, so both stay, and the
changelog has the step.

**Still open.** A final slash after a name with brackets alone is dropped. Adding `/*` would break a Delta table such as `s3://b/run[1]/`, which the client cannot see. A cure
needs the slash in the recorded path, and so a new format. `test_a_final_slash_after_brackets_asks_for_folders` is expected to fail.
