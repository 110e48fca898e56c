# Lists of files passed `--memory` while they grew, and beside kept stripes (partly open)

**Found by** an independent test of `--memory`, and a review of the design.

**How it showed.** A job of 20,000 files with long paths passed 150 MiB before it was refused. A worker of 400 MiB that had kept stripes took 712 MiB to open 12,000.

**Cause.** Files were counted only once all were listed, and copied four times. A worker kept its stripes for the real plan whatever the opening needed.
The tasks that open files were sized without the length of the names.

**Fix.** Each list counts its entries (`base/listing_room`). Once the lists have a sixteenth of the memory, the job is refused before they fill the process.
A worker drops its stripes if the opening may not fit beside them. Its tasks are sized by the listing's bytes, which alone brought that worker to 526 MiB.

**Tests.** `tests/e2e/memory/test_memory_of_listings.py` and `test_kept_stripes_make_room_for_the_next_jobs_files`. Listings of S3 count too, and have no such test.

**Cost.** A look at the process for each MiB of long lists. A worker that is short of memory may load its stripes again.

**Left.** One entry of a Delta log is fetched whole, and an Iceberg scan's list is unpacked whole. `test_one_huge_log_entry_stays_within_memory` shows the first. The second is from reading.
