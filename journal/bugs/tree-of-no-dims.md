# A base with no valid row crashed a worker that sorted queries into lists

**Found by** the simulator, once new hazards had shifted its seeds.

**How it showed.** A segmentation fault in `kmeans/lattice.cc`, in a job whose lists were grown in branches.

**Cause.** Such a base has no dims, so neither had the tree that was made of its empty sample. A tree in branches always has
a root, against which each query was then measured.

**Fix.** An empty sample takes the dims of the queries.

**Test.** `tests/partition/training_steps_test.cc`.

**Cost.** None.

The simulator then found the same mistake where lists are trained in one task: an index of such a base ended with exit 1. Both ways now take their vectors from
`VectorsOfSample`, and `test_a_base_with_no_valid_row_gives_an_empty_index` shows it.
