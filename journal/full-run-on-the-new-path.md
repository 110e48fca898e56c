# The full job on the new data path

## The questions

[A tenth of the job](rehearsal.md) has each worker's share of the rows, but a tenth of its peers and hot clusters of a tenth of the size. The simulator never finished a run of 600 workers. So only the job's own fleet can tell:

1. How long does 120M x 1.5B x 256 take on 600 workers of one core and a store of 240, and are its rows right?
2. Does the shipping of both tables still hide behind the reading, when each chunk goes to 600 holders in pieces of 100 kB?
3. Do the copies of hot stripes, which are made ahead, even the scoring out?
4. What does the late loss of a quarter and the leader cost, and is the digest the same?
5. In each phase, when have half of the machines finished, nine tenths, and the last, and what did they do until then?

**The job's own fleet of 843 machines was refused: at most 500 were to be had.** So the whole job runs on 356 workers and a store of 141, which keeps the proportion. Each worker then has 1.69 times its share, in the same memory and disk.
