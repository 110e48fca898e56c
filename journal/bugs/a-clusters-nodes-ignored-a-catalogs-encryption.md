# A cluster's nodes ignored the encryption that a catalog asks for

**Found by** an audit of the known limits.

**How it showed.** With the setting only in the client's environment, a cluster wrote an Iceberg result without the
catalog's encryption, and the job committed.

**Cause.** Python compared the catalog's demand with its own environment, which says nothing of the nodes.

**Fix.** The job carries the demand, and each node compares it with its own settings. The leader refuses the job, and a
worker leaves its crew before it writes. Python's guard is gone. Nodes do not take the key from the job, since a client
could then choose any key that they may use.

**Test.** `test_no_node_writes_without_the_encryption_of_the_catalog` in `tests/python/test_iceberg_settings.py`.

**Cost.** Two more fields in a job's options.

The same audit found that a client's key may send 16 MiB, where the manual said 1. An Iceberg table's list of files needs
that room, and the manual promises it elsewhere, so the sentence was corrected.
