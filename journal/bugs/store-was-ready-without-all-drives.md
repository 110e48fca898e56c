# The rehearsal of a run on real machines failed now and then

**Found by** CI: after one of three MinIO servers was stopped, the store listed a log entry and did not deliver it.

**Cause.** The test's own store. A MinIO server says that it is ready once it has two drives of three, and looks for the third again up
to 18 s later. Meanwhile it confirms writes that are on two drives, and the loss of either makes them unreadable. We wrote through each
server and looked at the drives: in three starts of three, ready servers left a drive out, for 2, 16 and 18 s. `/minio/health/ready`
and the admin call `storageinfo` showed nothing. An earlier attempt had each server read another's object, which two drives allow.

**Fix.** The step `drive` of `bench.fleet` waits on each store machine until a write through every server has reached its drive.
nearjoin itself was right to report the entry.

**Test.** `test_every_step_of_a_run_on_real_machines` also asserts that every drive has every input. It passed 60 times in a row,
four at a time, at a load of 7 to 24 on 32 cores. The rehearsal itself was not seen to fail here before the change.
