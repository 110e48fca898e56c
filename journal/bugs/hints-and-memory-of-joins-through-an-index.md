# An index's hints did not work, and two joins through one passed `--memory`

**Found by** independent tests of refreshes and of a week's use.

| How it showed | Cause | Fix |
|---|---|---|
| The hinted command ran on the client | The leader words it, and does not know the client's `--cluster` | The client adds that |
| It asked for a column such as `vector`, which no index can carry | Any missing column was asked for | Such a join reads the base |
| It was too long for a shell | It quoted a filter that came from a file | Above 16 KiB it asks for `@FILE` |
| "Build the index again" failed on damaged lists | Even `--compact` kept the lists | It keeps only sound ones, and the hint names it |
| 1,134 MiB under 256M, with a narrower filter on long text | A whole chunk of the filter's columns was read at once | It reads and tests about 8 MiB at a time |
| 646 MiB after a large run's rows had moved | Each read made a map of all the run's moves | Moves are streamed, and only the chunk's are kept |

**Tests.** The last three of `test_index_staleness.py`, `test_compacting_mends_damaged_lists`, and the last two of `test_memory_of_indexes.py`.

**Cost.** A narrower filter on long columns makes more requests. The step goes by a file's mean row, so very uneven text within one file can still pass it.
