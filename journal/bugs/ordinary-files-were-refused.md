# Ordinary files were refused

**Found by** independent tests of a week's nightly jobs, and of filters.

| Input | Cause | Fix | Test |
|---|---|---|---|
| deltalake's UUIDs | It stores plain bytes under Arrow's name for UUIDs, which Arrow rejects | That name gives way to its storage | `test_uuids_that_deltalake_wrote_are_bytes` |
| A pandas file with no vector | Its column has no type | It counts as a column of nulls | `test_a_file_without_any_vector_has_only_invalid_rows` |
| pandas' INT96 | Arrow drops the zone that the file notes | Such a column holds instants | `test_int96_keeps_the_zone_that_its_writer_noted` |
| A UUID's folder over its bytes | The folder meant only its letters | It has both readings | `test_files_may_repeat_their_folders_uuid_as_bytes` |
| An unused `services` section | No profile showed its endpoint, so that seemed lost | A section that nothing names is passed over | `test_aws_files.py` |

**Cost.** None.
