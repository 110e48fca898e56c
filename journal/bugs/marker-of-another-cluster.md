# A cluster deleted the marker of another cluster's job

**Found by** an independent test of endings.

**How it showed.** Two machines each had `--state` at one path, and got one id for a shared table. When the earlier job
ended, the later one failed.

**Cause.** A marker named its records by their path, so the first cluster took it for a dead draft of its own.

**Fix.** It has their identity too, as a reader's note does. Admission and `clean` ask one function.

**Test.** `test_a_cluster_spares_a_namesake_in_other_records_at_its_path`.

**Cost.** One read for each draft. Markers of earlier releases still go by their path.
