# A refreshed index was no ordinary table

**Found by** the project's own records, and an independent test of indexes.

**How it showed.** After a refresh that removed a row, deltalake's default reader refused an index of over 64 MiB, or one built with `--runs`, for good.
Its other reader gave hidden rows in a third of its reads. A small index of a large, filtered base was taken for a large one.

**Cause.** The refresh turned deletion vectors on by itself, wherever they saved much writing.

**Fix.** Only the table property `delta.enableDeletionVectors` turns them on, and nearjoin no longer sets it. The rule by size is gone.
An index that has them keeps the property, and works as before.

**Tests.** `test_an_index_gets_no_deletion_vectors_unless_its_owner_asks`. The other tests of refreshes now set the property where they need vectors, and two
thirds of the simulator's refreshes under faults have them. So do half of the fault run's seeds.

**Cost.** Removed rows lie in every run, so by default such a refresh rewrites the whole index. A base of 2M x 64 lost 2,000 rows of one file. On three cores, alternately:

| | Seconds | Written |
|---|---|---|
| `fbaab8e` | 0.73, 0.71, 0.83 | Under 1 MB |
| Now | 1.71, 1.34, 1.50 | 550 MB |

Refreshes that only add or move rows write what they did.
