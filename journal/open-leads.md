# Leads that nobody has followed

Independent tests and the simulator gave these. None has had a fix tried.

**Endings and records**

- Of four identical local commands under kills, two with one `--job-id` were superseded.

**Memory**

- A hung mount leaks threads, and what they hold.
- Carried query values of about 600 kB took 204 MiB under `--memory 200M`.

**Delays**

- One worker that loses 30 to 60% of its peers' packets stretched a job of 3 s to 31 to 170 s, and sat out late or never.
- After a peer's pause of 2.5 s, a cut-off worker twice cost 30 s in place of 6 to 9. The pause may pass for congestion.
- At 150 ms for each read, a `.parquet` job took over 90 s with its read-back, and 40 s without.
- Optional copies of partitions may spend all their time on writing, and then be dropped before their read-back.
