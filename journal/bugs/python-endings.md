# Five faults around the end of a call

**Found by** an independent test of the fixes to the Python package.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Ctrl-C just after an Iceberg commit said that the job was not committed, and left its copies | The note was that of the offer, and the removal was given up | The note changes with the commit, and the removal starts again | `test_ctrl_c_after_a_commit_says_so_and_leaves_no_copy` |
| No Iceberg commit worked where folders cannot be synced | `EINVAL` counted as a fault | It is excused, as in the program | `test_a_file_system_that_cannot_sync_folders` |
| An index's `skipped_list` went with its cluster | Only a join's was kept | Both are | `test_an_indexs_list_of_skipped_rows_outlasts_it_too` |
| A retry with `exclude_self` was refused once an input had gone | Python then names the id column, which made it another job | Naming the default makes no other job | `test_a_retry_is_the_same_job_after_its_input_has_gone` |
| A `scratch` of an unmapped group raised `OSError` | Only a denied `chown` was excused | Any failed one leaves the folder private | `test_a_folder_whose_group_the_container_does_not_know` |

**Cost.** None.
