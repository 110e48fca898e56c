# Sound calls failed with Spark frames, and in the launchers

**Found by** an independent test of the connectors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Spark frame with a timestamp raised a bare `AssertionError` | PySpark's stream makes its schema without a zone | Its batches are then read with a schema in UTC | `test_a_spark_frame` |
| An empty Spark frame was refused as `exclude` | It passed for a stream that had been read | A frame can be read again | The same |
| No borrowed worker started with a relative `scratch` | A task has another folder than the caller | It takes the caller's path unless it has that folder itself | `test_a_relative_scratch_is_found_from_a_task_in_another_folder` |
| `slurm.sh` gave exit code 2 with `--min-workers` | It added its own | The user's stands, and is not lowered | `test_the_users_own_least_number_of_workers` |

**Cost.** None.
