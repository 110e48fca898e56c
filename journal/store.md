# The store: what pins a file, and how S3 is called

## What is a file's version?

Every read must prove that it saw the pinned bytes, on any node.

| Option | Verdict |
|---|---|
| A hash of the content | Reads the whole base before the job starts |
| Inode and device | Differ between the machines that mount a shared file system |
| Change time | Catches a rewrite that restores the old time, but a `chmod` or a hard-link backup would fail a job and outdate an index |
| Size and modification time | Kept. Our own writes set the time from the fine clock, since the kernel's stamp is coarse enough for two writes to share it |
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

## A deadlock behind an Arrow overload

Arrow 25 has `ReadAt` with and without `allow_short_read`. Overriding only the newer pair hung the first
Parquet read. Overriding the older pair, which the newer one falls back on, fixed it.
