# Pickles of other protocols were scored

**Found by** an independent test of connectors.

**How it showed.** Under `--vector-type`, cells with a list of pickle's protocol 2 or 3, a tuple or an `array.array` had their opcodes scored as dims.

**Cause.** The guard knew the first bytes of four pickles.

**Fix.** `table::IsPickle` walks the opcodes of any protocol, and demands that they end with the cell and remember an object. The first two bytes and the
last would not do: one random vector in four million has them, and a job has billions.

**A regression.** An independent test found that a padded pickle then passed, which 0.4.0 had refused by its head. Those heads are back, and the walk
leaves out zeros and white space at the end. A whole frame or list now does in place of a remembered object, as after `pickletools.optimize`. Any bytes
after the end would not do, since the first five bytes of a vector could then decide. Five numbers do too, which a later test showed to be needed for
optimized tuples and the oldest protocols.

**Test.** `test_no_pickle_is_scored` and the one before it in `tests/e2e/inputs/test_vector_types.py`, and `tests/table/pickles_test.cc`.

**Cost.** None that shows: 4M packed vectors of 16 bytes took 0.36, 0.31 and 0.39 s, against 0.35, 0.39 and 0.36 s before.
