# Two false endings on bare mount points (open)

**Found by** the simulator at `2475b0b`. Neither has been tried on the real program.

| Seed | Cause | Proposed fix |
|---|---|---|
| 63413 | The leader loses its share as a one-file upload begins, writes the file to its own disk, and reports a commit | After the swap, outside S3, require the job's marker and its name in the footer, or commit again |
| 6007 | A coordinator on a bare state folder starts an unconfirmed job. The workers find no plan, so it stores and reports a failure on its own disk | Start no job, and report no ending, while the state folder is unconfirmed |
