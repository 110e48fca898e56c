# Links, letter case and nesting got past the guards of an output

**Found by** independent tests of commits, of the guards, of indexes and of the manual. The swapped link was a documented limit.

| How it showed | Cause | Fix |
|---|---|---|
| An output overwrote an input file that the input's folder linked to. A table landed in `--state` through a link | Paths were compared as text, in two places | `job/output_guards` compares what they name, for each folder and file of an input |
| An `--out` that was a link became a file, and its target kept the old rows | The rename went over the link | The target is replaced. A link to nothing is refused |
| A link that was swapped after the check led out of `--serve` | The path was followed twice | What has been opened is checked, and writes go through the open folder |
| A result of mode 0600 came back as 0644 | The new file took the umask | It gets the old one's mode, group and access list before any byte |
| `delta.appendOnly=True` did not stop a job | Only `true` was known | Letter case is ignored |
| A job dropped NOT NULL, invariants and nested comments from an unpartitioned table | Only partitioned tables were checked, and only at the top | Rules at any depth refuse any job, and comments at any depth stay |
| The rerun of a killed join went on with an index's old version | The index was not compared | It is, and so are the scratch and a `.parquet` file's last job |
| In a versioned bucket, a dropped table could not be made again | MinIO lists folders that hold only delete markers | A folder with no object is no stranger |

**Tests.** `tests/e2e/outputs/test_output_guards.py`, `tests/store/replacing_test.cc` and `tests/delta/lasting_test.cc`.

**Cost.** Admission looks up each input file's real path. Under `--serve`, each call to a file system makes up to three more
system calls.

An independent test of that fix passed the guard through a link to a folder that was still empty, since only the folders of
listed files were followed. An input's folders without files are now followed too, at the cost of one more listing of
each folder on a file system. The test is `test_an_output_is_not_in_an_empty_folder_that_an_input_links_to`.
