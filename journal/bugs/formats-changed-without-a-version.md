# An earlier cluster ignored a new client's options

**Found by** an independent test of upgrades. `--where`, `--distinct-on` and `--use-dims` were dropped, and the job committed.
A later independent test showed a refresh that lost its lists, after plans had changed within generation 5.

**Cause.** Protobuf sets unknown fields aside, and nothing compared a client's version with its leader's. Nothing failed when a format
changed and its version stayed.

**Fix.** A coordinator states its generation in the answer to the ping before each submit, and a client submits nothing to an earlier
one. A leader refuses a submit with an unknown field. The generation is 6, so no part or waypoint of generation 5 is trusted.

Raising the version in the TLS identity would have been shorter, but a `wait` would then end in an upgrade, with a false word about
credentials.

**Tests.** `Client.SubmitsNothingToAnEarlierGeneration`, `AJobWithAnUnknownOptionIsRefused`. `tests/cli/versions_test.cc` holds each
message and record to its version, and `test_golden_results.py` the answers.

**Cost.** Clusters must be upgraded before their clients. An unfinished job fails in the upgrade if its filter had ruled out part of a
table and tests single rows, or if it has `--where` beside folders, since its snapshots may be wrong (`Upgrade.DoubtsWhat...`).
