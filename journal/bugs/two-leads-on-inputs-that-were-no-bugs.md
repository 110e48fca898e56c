# Two leads on inputs that were no bugs

Independent tests gave both.

**An id column from folders of only nulls is refused under `--invalid skip`.** It is, and so is a file's own id column of Arrow's null type. Such a column has no type
that the result's ids could keep, and the refusal says so. Null ids are skipped if the column has a type, or if another folder has a value.

**An `--approx --index` job that was queued across an upgrade may train another number of lists than a fresh one.** We read the code, and did not run this.
`UpgradePlan` keeps the number that the earlier version chose. Approximate rows are promised to repeat only within one version.
