# Partitions of an Iceberg output mixed units of time

**Found by** a review of the same fix for Delta tables.

**How it showed.** One minute was 60 in one partition, and 60,000 in the next.

**Cause.** Iceberg has no type for durations, and nothing recorded the unit of the numbers.

**Fix.** A commit notes the units in a property of the table, by the column's field id. A partition with other units is refused at
admission, or at its commit if the two jobs overlapped. A table of an earlier version takes the units of its next job, since its files
do not tell theirs.

**Test.** `test_partitions_keep_to_one_unit_of_time`, `test_a_unit_of_time_that_comes_first_while_a_job_runs`.

**Cost.** One property for each column of durations.
