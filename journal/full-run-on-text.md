# The full job on text-like data, and EXACT at full size

## The questions

No run on text-like data has had over 12M rows, and [counts](text-at-full-size.md) say that a query of the full job visits about 70 stripes, where one of the clustered job visits a few.
EXACT has never run on over 100 workers. One machine holds neither the 1.66 TB nor the hundreds of peers, so only a fleet can tell:

1. How long does 120M x 1.5B x 256 take on text-like data, how many pairs and bytes does a query cost, and are its rows right?
2. What does EXACT of 12M queries against all 1.5B clustered rows cost, and so what would the full job?
3. If 600 workers can be had: does the clustered job take 400 s, and 520 s with a quarter lost?

The smallest fleet that holds the input and gives the base one pass has about 500 machines. Only the third question needs 843.

The text job took the large fleet's time, so the second question goes to a tenth of the base: 12M x 150M in 410 clusters, on 60 workers and a store of 24. Each worker then has its share of the full job's base, with its values on a real disk.
