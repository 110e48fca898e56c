# A command whose output failed exited 0

**Found by** an independent test of the command line.

**How it showed.** `nearjoin files nights > files.txt` on a full disk listed 9 of 30 files, and exited 0. With `-q` it listed none.

**Cause.** Nothing looked at the state of standard output, and the list counted as a summary.

**Fix.** Every command ends through `Console::Exit`, which now exits 3 if the stream has failed, and says that the command's work stands. `files` prints its list under `-q` too.

**Test.** `test_a_list_of_files_is_whole_or_an_error`.

**Cost.** None.
