# Deep nesting crashed the process in three more places

**Found by** a search for the mistake of [inputs-that-killed-the-leader.md](inputs-that-killed-the-leader.md) elsewhere.

**How it showed.** The process overflowed its stack on a deep schema in a Delta checkpoint or in an existing result, and on
an extension type whose description nests 300,000 brackets.

**Cause.** Only input files had their footers checked. Arrow parses the JSON of three extension types by recursion.

**Fix.** Every footer that others may have written goes through `store/parquet/footer`. The three types are taken out of
Arrow's registry, since only their storage was ever used. A tensor's shape is read by a parser that does not recurse.

**Tests.** The tests of deep schemas and descriptions in `test_input_limits.py`.

**Cost.** None.
