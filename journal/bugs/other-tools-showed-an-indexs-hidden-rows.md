# Other tools showed an index's hidden rows, or doubled its rows

**Found by** an audit of the known limits.

**How it showed.** On an index with deletion vectors, deltalake 1.5's `optimize` turned 2,000 rows into 4,000. polars 2.2
read 2,010 if the path had a space, a letter outside ASCII, or one of `%#^{"`.

**Cause.** That `optimize` ignores deletion vectors. polars looks them up by a path that it has escaped on one side only.

**Fix.** A version that hides rows has the writer feature `nearjoinHiddenRows`, so other writers refuse it. deltalake 1.5
and 1.8 do, and they and polars still read it. The feature goes with the last hidden row. A refresh hides rows only under a
path of characters that are known to need no escape, and otherwise rewrites their runs. Refusing `--deletion-vectors` there
would have failed nightly commands that give right rows, and missed an index that was moved.

deltalake 1.5 can still misread such a table. It is valid, so no writer can mend that.

**Test.** `test_other_writers_refuse_an_index_only_while_it_hides_rows` and
`test_no_row_is_hidden_under_a_path_that_a_url_must_escape` in `tests/e2e/indexes/test_index_refresh.py`.

**Cost.** Other tools, and 0.4.0, can change such an index only after `index --compact`. Refreshes under other paths write more.

**A second test** found the same behind a link with a plain name, which deltalake resolves. The path is now judged with its links followed too.
