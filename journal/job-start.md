# From the submit to the lists

On 100 real machines the large job spent 4 s opening its files, 4 to 5 s planning on one worker, and about 18 s sampling, before training began.
No row can be sorted or exchanged until the lists are known.

## The rig

Each worker is a process in a network namespace of its own, behind a token bucket of 18 MB/s each way. One MinIO has a bucket too, and a preloaded
library delays each call to it and logs it. The large job's tables are hard links to 25 files, and the job is stopped once it has its lists. All ran on 16 cores
at two to three times their capacity, so counts are steady, and times are single runs. The rig is not in the tree.

It lacks two things that real machines have: a store whose servers each hold a few of the files, and tunnels that take long to wake.

## What the log of calls showed

| Seen | Change | Alone |
|---|---|---|
| Every survey task opened the table's first file, to learn the columns | The listing carries them | One file is opened 3 times, not 214 |
| The planner's glance read 16 stretches, ids and all, in about 100 requests from one worker | 8 stretches that begin at row groups, and vectors alone | 16 requests |
| A short read stopped inside its last page, and asked again | It reads to the likely end of that page, by the footer's count of pages | A run of the sample takes 3 requests, not 5 |
| The sample read ids and carried columns | It reads ids only if it must know them | 2 requests |
| The last sample tasks queued behind the queries' reads of 22 MB | Other reads give way until all but a 32nd of the sample is read | Not timed apart |
| Between the two runs the leader made 7 calls in a row, and every worker checked the stores again | One call, and no second check | 0.47 s to 0.08 s, and 200 fewer requests for two objects |
| A task takes two runs, so 2,048 rows a task gave short rows more runs than were wanted | Fewer tasks | An index's sample of `tallyway64`: 4.6 s to 2.2 s at 150 MB/s |

The leader once needed 33 ms for each footer of 16 kB. That suggests that MinIO moves a whole erasure block of 1 MiB for any request, and then 214 requests
for one file would explain the 4 s, and the glance the other 4. This was not confirmed.

## The sample crosses the network once

It was gathered to be sorted, and then again by each of the three steps that use a branch's rows. A step can now be `beside` another: its task waits for
the worker that keeps the rows, unless that one is lost, leaving or full. So a share is sorted where it was read, and a branch's rows stay where it was grown.

The top is found from 4 MiB, not 16. With 5,000 lists, 24 probes and three seeds, the recall was 0.942 to 0.944 on `patches` either way, and on `words` 0.696 to 0.698 against 0.693 to 0.696.

| 100 workers, 60 ms a call, 750 MB/s; seconds | Before | After |
|---|---|---|
| Admission | 1.1 | 1.4 |
| Opening the files | 1.7 | 0.9 |
| Planning, and starting again | 3.0 | 1.0 |
| Sampling | 4.8 | 1.5 |
| The top | 1.8 | 0.4 |
| Sorting | 2.3 | 0.4 |
| Growing | 2.0 | 2.3 |
| Linking and settling | 2.9 | 0.8 |
| Describing and joining | 2.5 | 1.5 |
| In all | 22.1 | 10.3 |

## The full job's start, on 100 workers

With 24,700 files and 65,536 lists, each branch asked 100 workers at once for 47 MB in all. The rig's queues hold 2 MB, TCP backed off for seconds, and 25 sound workers sat out
as unreachable. Their products were made again, which repeated it, and the training had not ended after 60 s. With queues of 36 MB nobody sat out. A branch now has about 4 MiB on its way at once, which
cures it with the short queues too. Other gathers are still bounded only by their number of questions.

The steps from the sample to the lists then took 27 s: 7 to sample, 3 for the top and the sorting, 6 to grow, 6 to link and settle, and 6 to describe and join. Opening took 15 to 35 s,
as the 100 workers shared a few cores; each task spends about 0.1 s on the listing.

## The full job's start and end, on 600 real workers

| Phase | Seconds | What it is made of, by a log of the same calls on one machine |
|---|---|---|
| Admission | 11.7 | About 43 calls in a row, of which 23 are pages of the base. The two tables are listed side by side |
| Opening the files | 12.3 | 1,237 tasks of 20 footers and 2.5 s, for 599 slots. The last worker used no CPU, so it probably waited for the one slow set of servers |
| Planning | 3.6 | 1.5 s of it in calls. The longest chain was a second look at the output: 12 calls |
| After the last block | 12.5 | Two listings of 18 pages, the first of which took 4.5 s, and about 12 other calls in a row |

| Change | Its own gain |
|---|---|
| Numbered keys are listed by ten prefixes at once (`store/numbered_keys`) | The base: 4 round trips, not 23. The parts, by the same rule: twice 3, not twice 18 |
| The files of a task are rounded up, so that tasks fill two rounds of slots | 1,178 tasks. By arithmetic, up to 2.5 s |
| The planning looks at the output only for a partition, whose types it must fit | 12 calls in a row fewer. The admission and the commit check as before |

The plain way to list side by side is to give each request a `start-after` of its own. That lost: on MinIO with 240 drives, 22,888 keys took 4.9 to 5.8 s
that way, and 1.3 to 1.7 s page by page. Each such request seems to make every drive walk the rest of the folder, while a prefix bounds the walk. MinIO gives no more
than 1,000 keys a page, whatever is asked.

Prefixes cost the store more too. Here 12 servers with 240 drives shared four busy cores, in three or four alternate runs:

| 22,888 keys | Page by page | By prefixes |
|---|---|---|
| Requests | 23 | 34 |
| Seconds, at 30 ms a call | 2.1 to 4.0 | 2.4 to 5.3 |
| Seconds, at 200 ms a call | 6.6 to 8.4 | 2.4 to 5.0 |
| CPU seconds of the server that answers | 1.1 to 1.4 | 1.1 to 1.8 |
| CPU seconds for all drives | 2.3 to 3.5 | 3.6 to 6.1 |

So a near store with few cores loses up to a second or two, and one that takes long over a page gains. The real one took 250 ms or more, and its drives had a machine each.
None of these three changes has been timed there.

## What is left

- The lists' 4.5 MB take 3 s more to reach every worker, since each passes them to four others. A narrower tree would have twice the levels for every small finding too.
- The heaviest branch gathers 24 MB, while its worker also reads chunks.
- A sample of up to 128 MiB trains in one task, because branches cost one process half a second, and the lists must not depend on the fleet. Here 82 MB took 5.6 s that way and 2.1 s in branches.
- A table whose neighbouring rows are alike is sampled from 16 times the runs, and most of their bytes are dropped. That is 7% of the large job's base, and 2% of the full job's.
- Footers are read one at a time on each of 600 workers, since the fleet's first bound on calls is one a worker.
- The commit lists the parts twice: to find tasks that must run again, and just before the log entry, in case of a vacuum. Both checks stay.
