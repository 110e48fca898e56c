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

**Where it still differs from bash.** Classes such as `[[:alpha:]]` hold only ASCII. `t/*/b/../x` is `t/*/x`. A final slash after a name with brackets
alone is dropped, since that may be a Delta table which the client cannot see.
`tests/known_issues/test_unusual_globs.py` shows all three.
