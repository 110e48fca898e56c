# A refresh of an unchanged base rewrote the index

**Found by** an independent test of indexes.

**How it showed.** Under l2, with a few outlying rows, every refresh trained new lists and wrote every file again.

**Cause.** Drift compares two mean distances. The stored one was of the few rows that training holds out, and the new one of the whole sample. Where only the sample had
outliers, an unchanged base had drifted, and training again stored the same figure.

**Fix.** The stored figure is at least that of the whole sample.

**Test.** `test_outliers_in_an_unchanged_base_are_no_drift`.

**Cost.** One more sum over the sample. The lists are as before.
