# A partition whose value ends in `.crc` was left out

**Found by** an independent test of answers.

**How it showed.** The rows under `site=a.crc/` were missing from a join, with no error.

**Cause.** The rule that leaves out checksum files went for every name in a path.

**Fix.** A `KEY=VALUE` folder is hidden only by a leading dot.

**Test.** `APartitionsValueMayEndLikeAChecksumsName`.

**Cost.** None.
