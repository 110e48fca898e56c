# The order of work at a holder

## The questions

1. On 24 workers of one thread, a text join leaves all of them idle for half of its time. What do they wait for? That needs a core for each, so one machine of 32 cores.
2. Which order of stops ends a job soonest: the oldest block's, or a plain sweep?
