# Python cut half floats to integers

**Found by** an independent test of the Python client. `fbaab8e` has it too.

**How it showed.** A pandas column held float16 vectors and one placeholder, `[0] * dims`. All 500 queries got wrong neighbours.

**Cause.** Arrow infers an integer type for half floats beside Python's integers, and cuts them. Of 260 pairs of kinds of number
and vector that were tried, no others lost a value.

**Fix.** If a column of objects comes out with integers and holds half floats, those become doubles first.

**Tests.** `test_half_floats_beside_a_vector_of_integers` and `test_half_floats_beside_integers_in_a_carried_column` failed before.

**Cost.** One more look at each cell of a column of objects that holds integers.

An independent test of this fix, with 961 pairs, found the same for long doubles. They are now refused, as they are alone.
`test_long_doubles_beside_a_vector_of_integers_are_refused` failed before.
