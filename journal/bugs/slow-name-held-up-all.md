# One name that was slow to look up kept nodes from the sound coordinator

**Found by** an independent test of the manual's deployments.

**How it showed.** With one coordinator's name timing out, `status` exited 4, and no worker had connected after 50 s.

**Cause.** All names shared the library's one resolver thread, and each new dial added a look-up to its queue.

**Fix.** Each name gets a thread, and all dials of it share the look-up that is under way.

**Test.** `test_a_slow_name_holds_up_no_other`.

**Cost.** A short-lived thread for each dial of a name.
