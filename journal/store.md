# The store: what pins a file, and how S3 is called (overruled in part by [checksums of inputs](bugs/link-failed-a-waiting-job.md))

A job that has waited can now outlast a `chmod` or a new link.

## What is a file's version?

Every read must prove that it saw the pinned bytes, on any node.

| Option | Verdict |
|---|---|
| A hash of the content | Reads the whole base before the job starts |
| Inode and device | Differ between the machines that mount a shared file system |
| Size and modification time alone | Our first choice, and wrong for inputs. Vectors of fixed width from an archive with fixed times gave two bases one version, and kept stripes served the old rows |
| A hash of the footer | A `.npy` file has none, and Parquet without statistics has the same one for any vectors |
| Birth time | Spares `chmod`, but `cp -p` rewrites a file in place |
| Change time as well | Kept, for inputs. A `chmod` or a hard-link backup now fails a job and outdates an index, which is loud, where the other mistake was silent. Records that lack it are compared without it |
| Size and modification time, for our own records | Kept, since our links and renames move the change time. Our own writes set the time from the fine clock, since the kernel's stamp is coarse enough for two writes to share it |
| S3 version id | Listings do not give it, so it costs a request a file, and would differ from what a listing pinned |
| S3 ETag | Kept, sent as `If-Match` and compared in the reply too, since some servers ignore the header |

These were decided by reasoning, not by measurement.

## Durability

Syncing a new file and its folder is not enough if another process has just made that folder and not yet
synced its parent. So each process syncs every ancestor once, and remembers it. For the same reason the loser
of a put-if-absent syncs the folder, and a repeated commit that finds its entry repeats the put: the winner
may have died between its link and its sync.

## S3 through the AWS SDK alone

Arrow's S3 file system drops `If-None-Match`, and already depends on the SDK, so the store uses the SDK for
everything. It starts on first use, which took 58-167 ms with the first request.

Ranges are written straight into the caller's buffer. The SDK sends an error's body down the same stream, so
that stream also keeps its first 4 KiB: with only a fixed buffer, a refusal longer than an 8-byte footer read
would not fit.

Client CPU per GB read from MinIO on loopback, over HTTP, on an overloaded 32-core AMD EPYC; six runs each,
in alternating groups of three:

| Range | curl's default buffer | 256 KiB buffer |
|---|---|---|
| 1 MiB | 0.83-1.11 s | 1.00-1.15 s |
| 8 MiB | 0.52-0.72 s | 0.67-0.78 s |

Wrong guess: that curl's 16 KiB receive buffer was the cost. A custom HTTP client with a larger one gained
nothing, and was not kept. The size of the range matters more, so readers should ask for several MiB at once.
Writes cost 1.4-1.9 s per GB.

## Replies that MinIO does not give

A scripted server covers what the API allows: 409 on a conditional put, an empty page in the middle of a
listing, an error inside a 200, half a body. The SDK reports any XML as a successful listing, so a proxy's
page would have read as an empty folder; a listing must now name its bucket.

## The staged file that went missing

On 978 machines a job failed because a staged file was "missing or damaged". The store was an overloaded MinIO with
erasure sets of two. The file had been written with put-if-absent, whose 412 we took to mean that it exists.

To see whether that can be false, we ran six MinIO processes in sets of two, sent 400 conditional puts with a timeout
of 1.5 s, and paused one process for 2.5 s in each of ten rounds. 88 puts timed out, and each was sent again:

| Answer to the retry | A HEAD at once | A HEAD 2 s later | Puts |
|---|---|---|---|
| 200 | found | found | 70 |
| 412 | found | found | 8 |
| 412 | 404 | found | 1 |
| 412 | 404 | **404** | **9** |

So nearjoin could have lost it: one retry in ten was told that an object exists, which a reader then did not find. Our reading
is that the retry saw the first attempt's half-finished write. The failed run left no logs that
would prove this cause. Result parts and Delta log entries were written in the same way.

The first fix was to believe a 412 only once a HEAD finds the object, and otherwise to put again. A second run of 400 puts
showed that this is not enough. Further puts were refused too, HEADs of one key gave now 200 and now 404, and three objects
that a HEAD had found were missing later. So the half-finished write stays, presumably on one drive of the two, and the
answer depends on which drive replies.

MinIO's 412 names the ETag of what it has. If that is the MD5 of our own bytes, we now write them again with `If-Match`,
which cannot change anyone's content. In a third run, of 800 puts, 15 retries were refused, each with our ETag; all 15 were
rewritten, and all 800 objects were found later. The HEAD stays, for other servers. These runs made the requests from
Python; the store's own code is tested against a scripted server. Half an object with *other* bytes cannot be mended safely,
and is reported as a passing fault.

MinIO's issue 21603 says that it may also answer 404 when it lacks a read quorum. With one whole set stopped we saw only
timeouts. Still, a 404 is asked for twice if the store was overloaded in the last 30 s, or if the object was pinned.

## Overload

The SDK's retries were replaced by one loop of our own, which sees every attempt, can reject a 200 that lacks an ETag,
and can resume a range. These choices were reasoned, not measured:

| Option | Verdict |
|---|---|
| A retry budget that fails calls early | The caller then repeats its whole task, and every request in it. That adds load |
| One pause for the whole process | It would hold up the leader's lease behind bulk reads |
| More attempts for 429 and 503, with full jitter up to 6.4 s | Kept. A refused call falls to one request in about 3 s |
| 15 s of silence ends a request | Now 30 s: a busy MinIO queues requests, and a retry joins the back of the queue |

Curl counts an upload's progress when the kernel takes the bytes, so a slow upload looked silent while megabytes drained.
`TCP_NOTSENT_LOWAT` now keeps that to 256 KiB.

`bench.overload` with 12 workers, a store of 20 MB/s and 8 requests in flight, one run each on an overloaded machine: the
release made 2,361 requests, of which 854 were refused, read the input 1.93 times and took 15.3 s. With these retries
and the new transport it was 1,091 requests, 309 refused, 1.27 times and 10.0 s.

## The CPU of 32 MB

Milliseconds of the client's CPU for one call to MinIO over HTTP on loopback, at a load above 100 on 32 cores. Each range is
of three runs that alternated with the other column's.

| Call | Before | After |
|---|---|---|
| `Read` into the caller's buffer | 21-23 | 20-22 |
| `Get` | 131-179 | 24-25 |
| `Put` | 43-62 | 56-65 |

`Get` went through two growing string streams, and now appends to one string of the announced size. A put has gained the
checksum that Object Lock demands. With CRC32, which this build of the SDK computes without the CPU's help, it cost 69-93 ms,
so it is CRC32C. Over plain HTTP the SDK also signs a SHA-256 of the body, about a third of the cost. That was kept, since
nothing else authenticates the body there. A receive buffer of 256 KiB was tried again, and again gained nothing.

## A deadlock behind an Arrow overload

Arrow 25 has `ReadAt` with and without `allow_short_read`. Overriding only the newer pair hung the first
Parquet read. Overriding the older pair, which the newer one falls back on, fixed it.
