# deltalake could not checkpoint a table after a column had got its type

**Found by** an independent test of the operator's tools. `fbaab8e` had it too.

**How it showed.** deltalake 1.8 had written a checkpoint under `delta.checkpoint.writeStatsAsStruct`, while a column had no type. After the night that gave it one,
`create_checkpoint` failed with "Expected long, got Utf8". No row was harmed.

**Cause.** It builds on the last checkpoint, whose statistics had the column as text.

**Fix.** A commit that changes a column's type writes a checkpoint, if the log has an earlier one. nearjoin's keep statistics as JSON, which has no types.

**Test.** `test_a_night_that_changes_a_type_takes_the_log_past_another_tools_checkpoint`. The tests' deltalake 1.5 has no such fault, so it looks for the checkpoint.
The case itself was run with 1.8, which failed before and passes now.

**Cost.** One checkpoint for each such commit.
