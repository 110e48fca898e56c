# Python let the error of a closed stream through

**Found by** a test that we were writing for spent streams.

**How it showed.** A second join of a deltalake query's reader raised `OSError`, and no `nearjoin.InputError`.

**Cause.** Only the errors of reading a stream were turned into ours, and not those of opening it.

**Fix.** Both are.

**Test.** `test_a_stream_that_says_it_is_closed_is_bad_input`.

**Cost.** None.
