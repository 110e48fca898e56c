# `files` listed files that were gone

**Found by** an independent test of the manual.

**How it showed.** `files --version N` printed the files of a version that `clean` had freed, and exited 0.

**Cause.** It read only the log, which keeps a version for longer.

**Fix.** With `--version`, each file must exist.

**Test.** `test_the_files_of_a_cleaned_version_are_not_listed`.

**Cost.** One request for each file of a named version.
