# A link from above a log led to a replaced file

**Found by** an independent test of inputs. 0.4.0 has it too.

**How it showed.** `latest.parquet -> t/part-...` was joined although Databricks had replaced that file, or a Spark stream had not committed it. So was a
glob that matched the link. The file's own name was refused.

**Cause.** Every folder below a path's root counted as listed, so nobody asked for its marks. But a lone file lists none, and a glob only those that fit.

**Fix.** A glob records which folders it listed, and all others are asked about.

**Test.** `test_a_link_from_above_leads_round_no_mark` in `tests/e2e/inputs/test_managed_folders.py`.

**Cost.** One listing of marks for each folder that such links lead to.
