# The order of work at a holder

## The questions

1. On 24 workers of one thread, a text join leaves all of them idle for half of its time. What do they wait for? That needs a core for each, so one machine of 32 cores.
2. Which order of stops ends a job soonest: the oldest block's, or a plain sweep?
3. Should an inbox use the page cache where that is too small for the stripes? That needs a disk and a tunnel for each worker, so a small fleet.
4. What do the new order, the new relief and the cheaper tiles gain on a tenth of the text job, undisturbed, with pauses and with a quarter lost? Only there do blocks have thousands of tiles, on machines that differ. That takes 120 workers and a store of 24.
