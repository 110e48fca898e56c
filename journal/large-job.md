# The large job after the new exchange

## The questions

Among 60 real workers the new filling gained nothing that a run could show. One machine cannot answer these, since its links cost next to nothing, and hundreds of workers
there share a few cores:

1. Among 285 workers, do stripes keep up with the reading, so that the job ends soon after it? What does the loss of a quarter cost?
2. Among 100, do parcels and sketches take EXACT from the network's pace to the kernel's?
3. With the full job's share on each worker, and so with values on a real disk, how long does scoring take now? That needs 60.
4. Do several network threads fill the links of 12 large workers?

Each fleet is the size of the earlier run that it is compared with. They share one store of 48 machines, and each is given back when it is done.
