# Checksums: a chain from the footer to each page

## The problem

A review flipped one bit in an index, and got wrong neighbours with exit code 0. Results, records and log entries had no checksums either.
Parquet's page checksums are not enough. They leave out the page's header, whose count of values places all later rows, and the footer. Later reads will fetch
only a few pages, so a checksum of a whole file or chunk would not do.

## Options

| For | Option | Verdict |
|---|---|---|
| Headers | An unknown Thrift field in each | Lawful, but many readers parse headers by hand |
| Headers | A mark for each in its chunk's key-value metadata | Chosen. It is a standard field, takes 8 bytes a page, and also catches a sound page in the wrong place. Offsets count from the chunk's start, so parts are still combined by copying |
| The footer | A key in its metadata | Tools copy such keys into files that they rewrite, which would then seem damaged |
| The footer | A checksum in the log, or the file's name | A `.parquet` output has neither |
| The footer | 16 bytes before it | Chosen. No reader looks there. A combined file's footer may not fit in memory, so its checksum is joined from those of its pieces |
| JSON | A file beside it | That is a second write, and not atomic |
| JSON | A first field that covers the rest | Chosen. Earlier releases and Delta readers ignore it |

No format's version had to rise. A file says itself whether it is sealed, and a flip in that sign leaves all else as it was. Two flips, one of them in the sign, would go unseen.

## Cost

Parquet fixes the polynomial, so the CPU's CRC-32C instruction is of no use. On 256 kB in the cache of a busy Xeon:

| CRC-32 | GB/s |
|---|---|
| zlib | 1.8 to 2.2 |
| aws-checksums | 2.4 to 2.6 |
| Arrow | 2.8 to 3.5 |
| liblzma, which would be one more dependency | 22 to 24 |
| Ours: 25 lines of carry-less multiplication, with Arrow's for the last bytes and for other CPUs | 22 |

We write the pages of vectors ourselves, with ours, and lost one copy of them on the way. Arrow checksums the other columns. User CPU seconds of three alternating runs, on 4 cores of a busy machine:

| Job | `17d5bdc` | Sealed |
|---|---|---|
| `generate` 1 GB | 2.48, 1.99, 2.21 | 2.59, 2.05, 2.45 |
| Join 10 queries with it, which is all reading | 0.73, 0.71, 0.76 | 0.79, 0.76, 0.83 |
| Index it | 4.56, 4.44, 4.29 | 4.61, 4.91, 4.41 |
| Join through all of that index | 0.98, 0.84, 0.87 | 0.95, 0.90, 0.85 |
| Write and combine a result of 20M rows | 2.09, 1.97, 2.09 | 2.19, 2.00, 2.05 |

So reading costs 0.06 s a gigabyte, which projects to 0.2 s for each worker of the full job. The result grew by 0.03%.

## Tests

`tests/job/flipped_bits_test.cc` flips every bit of small files, or every few of larger ones, for each reader. `tests/e2e/outputs/test_flipped_bits.py` damages each file of an index and a result in turn.

## Not covered

The parts of a Delta output are not read back before its commit. Entries that other tools add to our log have no checksum. Python's `to_arrow` checks pages, footers and the log entry, but leaves page headers to pyarrow's own checks.
With each bit of a small result flipped in turn, it gave no wrong row.
