# The full job on 600 machines

## The questions

No one machine holds 1.66 TB, and [a tenth of the job](large-job.md) hides whatever grows with the product of two sizes.

1. Does 120M x 1.5B x 256 commit on 600 workers of one core, are its rows right, and how long does it take?
2. About a tenth of the stripes carry three quarters of the pairs at this size. Do their further copies even the load out?
3. What does the loss of a quarter of the workers and of the leader cost, late in scoring?
4. How fast can the store deliver at all?

The fleet is the job's own: 600 workers, two coordinators and a client. The store has 240 machines, the fewest that should deliver the inputs in half of the 8 minutes that are the target.
