# A working folder whose name is not UTF-8

**Found by** an independent test of the guards.

**How it showed.** A job with a relative path was said not to reach its cluster. Once a client waited for any leader that
answers its pings, the command never ended.

**Cause.** Arguments were checked for UTF-8 before they were made absolute. The leader could not parse the request.

**Fix.** A path that goes into a job or a record is checked in its full form.

**Test.** `test_a_relative_path_in_a_folder_whose_name_is_not_utf8_is_refused`.

**Cost.** None.
