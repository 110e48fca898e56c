# A job that could not be cancelled makes Python's temporary folder anew (open)

**Found by** the project's own tests, once: the check that each Python test leaves no temporary file.

**Cause.** The coordinator was dead, so Ctrl-C cancelled nothing, and Python said so. It removed its folder, and the living worker then wrote a part there.

**Why it is open.** Python cannot stop a job whose cluster it cannot reach. The test of that warning now names an output, so it no longer depends on
when the worker writes.
If a coordinator returns, the job fails for its missing probe and its parts are deleted, but the empty folder stays.

**Test.** `tests/known_issues/test_python_leftovers.py` pauses the worker until Python has ended, so the leftover shows every time.
