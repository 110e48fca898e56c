# A switched link cost a file its result

**Found by** independent tests of retries.

| How it showed | Cause |
|---|---|
| A job without a cluster replaced the `.parquet` file that its link had left, and then the new one. 0.4.0 spared the first | The job knew only the file, and its command looked at the link after the commit |
| After a switch, the repeat of a committed job replaced a later result. So did a retry after a week, or with another home behind a link to a folder | The note of a waiting command stood in for a record. It went at the commit, expired, and lay beside only the last link |
| An id that had not committed behind a link was superseded once its table was made anew | That note counted although the link had not moved |

**Fix.** Two rules replace the three earlier fixes, and the note of a waiting command goes at the acceptance again.

- The commit looks at the link before each move that could publish. If it leads elsewhere, the job stays at the old file
  like an interrupted one, and the command begins again with its age. A link that is gone may be on a lost share, so the
  command then exits with 4.
- An accepted job with an id leaves its turn beside each link on its path, for good (`node/link_notes`). That counts only
  once the path has led elsewhere.

| Option | Why not |
|---|---|
| Cancel the job at the old file | Once the link is switched back, its id would hear "cancelled" after "committed" |
| Remember a link's earlier ends, and ask those | Old ends are what users delete |
| Ignore the note if the new place is empty | Its share may only be away |
| Keep notes in the home for good | Where `/home` or `/scratch` is a link, each job would cost an inode of a small quota |

**Tests.** `tests/e2e/outputs/test_switched_links.py`, of which 16 cases failed before. The simulator has neither the
client's notes nor links that move.

**Cost.** A job with an id writes one small synced file for each link, and one in its home for a week. The parts at the
old file stay until `clean`. A fixed id behind a link that moves each night keeps its first turn, so its `seconds` count
from that night.

**What stays.** A switch between the last look and the rename still replaces both files, as no call does both at once.
A link in `/` or in a folder that the user may not write has only the note in the home. Nothing else is common to both
ends of that link (`tests/known_issues/test_read_only_link.py`).
