# A job waited for ever to replace what no file can replace

**Found by** an independent test of the operator's tools.

| In the place of the `.parquet` output | Cause |
|---|---|
| An empty folder | The upload took it for absent, and then for a file that had come meanwhile. That came with the fix to the order of jobs |
| A file that is a mount point | The rename's `EBUSY` counted as passing |

Either way the job was scored in full, and could not be cancelled, since its file might still land.

**Fix.** Both are refused at admission. An upload over anything but a file has a lasting fault.

**Tests.** `test_an_empty_folder_is_refused_in_the_place_of_a_file`, `test_a_mounted_file_is_refused_as_the_output` and
`AWrongPathIsALastingFault`.

**Cost.** Two more system calls at admission.
