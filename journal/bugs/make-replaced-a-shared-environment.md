# `make` replaced another checkout's environment

**Found by** an independent test of the manual, with `make -n`.

**How it showed.** `make ENV_DIR=OTHER` in a fresh clone would delete and remake that environment, while another checkout used it.

**Cause.** `make` compared times, and a fresh clone's `environment.yml` is newer than any environment.

**Fix.** `.ready` keeps the list that the environment was made from, and the script compares contents. An environment with no list on record is left alone.

**Test.** `test_a_fresh_clone_keeps_an_older_environment`.

**Cost.** An environment from an earlier version is no longer renewed by itself. Removing it once makes it so.
