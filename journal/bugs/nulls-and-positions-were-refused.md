# Columns of only nulls, and positions in a check in parts, were refused

**Found by** independent tests of inputs and of `verify`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No vectors were found if the first file had only nulls in `embedding` | That file's types chose the column | If they choose none, columns of nulls take the types of other files | `test_vectors_are_found_by_their_type_after_a_file_of_nulls` |
| `country=NULL`, as the only folder, could not meet text | With no value, the column was int64 | It has no type, as a file's column of nulls has none | `test_a_folder_of_only_nulls_fits_text` |
| `verify` in parts refused queries without ids in 32 files or more | It drew its sample from some of the files | It then draws from all | `test_queries_in_many_files_may_have_positions_for_ids` |

**Cost.** Up to 64 footers for a job that was refused. Such a folder column is now carried as text, and no longer as int64.
