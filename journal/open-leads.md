# Leads that nobody has followed

Independent tests and the simulator gave these. None has been shown twice on the real program, or traced.

**Endings and records**

- A share that is away for just the two looks around a withdrawal may have a published job end as failed.

**Inputs and results**

- An `--approx --index` job with a narrower filter that was queued across an upgrade may train another number of lists than a fresh one.

**Memory**

- A hung mount leaks threads, and what they hold.
