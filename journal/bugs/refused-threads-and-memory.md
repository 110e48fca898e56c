# A refused thread crashed the program, and refused memory was tried for ever

**Found by** independent tests under `ulimit -v` and `prlimit`.

**How it showed.** A join died of SIGSEGV, or called a sound file damaged. A job whose one worker could not allocate never ended.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| `Post` threw after it had queued its task, so helpers ran on in a loop whose caller had gone | A pool starts with one thread, and does without any that is refused. A loop always waits for its helpers |
| A node started all its threads at once, to lower their priority | Each lowers its own |
| Calls to the store, parts of an upload and a dropped upload each needed a thread | They run on the caller's. Such a call has no deadline |
| A failed allocation was a passing fault | The worker sits out, and the job fails if over a third do |
| Arrow, Parquet and Thrift report one as text, which readers took for damage | Under a limit on memory, the limit is blamed. Without one, only damage asks for so much |
| One outside any task aborted the process, and glibc lacked the memory to load its unwinder | It ends with exit code 4, and the unwinder is loaded at the start |

A coordinator still tries a failed allocation again, and shows the cause, since its shortage must fail no accepted job.

**Tests.** `tests/e2e/failures/test_limits.py`. We also ran `join`, `index` and `verify` under 310 limits on address space, data and
open files. Each run succeeded or named the limit.

**Cost.** A pool starts one thread even if it gets no work, and a node starts the others during its first job. Not timed.
