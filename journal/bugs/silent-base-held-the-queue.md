# A job whose base was silent held up the queue

**Found by** an independent check of a record of clients' requests.

**How it showed.** A proxy answered all but the requests for one base file. The next job was still queued after 55 s.

**Cause.** A job counted as stalled only while its workers reported a fault, and a silent object is none for 180 s. Any
worker that held a task counted as being at work, even if it only waited for the others.

**Fix.** The leader looks at what workers do. A job is stalled while no worker that is free of trouble computes or ends
a call to the store, and some wait for the store. Mere silence counts only if there is another job, so a lone one still
waits for a slow shard.

**Test.** `AJobWhoseCallsNeitherEndNorFailLetsOthersPassEachTime`.

**Cost.** On a store where no call ends for 40 s, jobs take turns, and repeat some reads.
