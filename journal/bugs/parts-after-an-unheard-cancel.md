# A job that could not be cancelled made Python's temporary folder anew

**Found by** the project's own tests, once: the check that each Python test leaves no temporary file.

**Cause.** The coordinator was dead, so Ctrl-C cancelled nothing, and Python said so. It removed its folder, and the living worker then wrote a part there.

**Fix.** The folder's name ends in `.nearjoin-hand-over`, and the program never makes a folder of such a name. Unlike a look at the job's
marker before each write, that has no race. S3 has no folders, so a late part stays there until a coordinator returns and ends the job.

**Test.** `tests/e2e/failures/test_python_leftovers.py`.

**Cost.** None.
