# The shorter manual dropped promises, and disagreed with itself

**Found by** an independent comparison of the manuals of 17d5bdc and 2475b0b.

**How it showed.** No page said any longer that files are synced, that the store's secrets are in no log, or that the shuffle is bounded.

**Cause.** The manual was cut by length, with no list of its promises to check it against.

**Fix.** Each promise was checked, and stated again if it holds. One does not: the shuffle's bound under `--distinct-on`.

**Test.** The tables name them, and each was run. A star marks a new one. "Tried" means once, on the real program, and "read" means in the code only.

**Cost.** The manual is about 5 kB longer.

## Promises that were no longer stated

| Promise | Checked by | Now in |
|---|---|---|
| A swapped link cannot leave `--serve` | `ALinkThatIsSwappedAfterTheCheckDoesNotLeadOutOfTheServedRoots` | cluster |
| No output within `--state` | `test_a_job_cannot_write_among_the_clusters_records`, `test_an_output_is_not_in_the_state_folder_by_a_link` | cluster |
| The store's secrets are in no log, record or argument | `test_secrets_stay_in_the_credentials_folder`, `test_a_cluster_serves_only_its_prefixes_and_keeps_no_secret` | guarantees |
| A client sends only requests of 1 MiB | `AClientMaySendOnlyRequests`, `RefusesAClientsLargeMessage` | cluster |
| Keys are private and never replaced | `test_credentials_are_private_and_never_replaced`; tried for `cluster up` | cluster |
| The page loads nothing from other sites | `test_the_page_may_load_nothing_from_other_sites`\* | operations |
| Slow connections do not hold up `/healthz` | `test_health_check.py` | operations |
| `clean` is safe beside itself, and spares skipped lists | `test_cleans_side_by_side_keep_the_result_and_the_lists_of_skipped_rows`\* | results |
| A refresh that lost a file to it fails | `NeverDeletesAFileThatARacingJobRevives` | results |
| It spares a table being restored, and links into others | `test_a_table_whose_log_is_still_being_restored_keeps_its_files`, `test_a_shallow_copy_does_not_speak_for_the_original` | results |
| It frees a dropped partition | `test_another_tool_can_drop_a_partition` | results |
| Files and folders are synced | `test_power_loss.py`, `AWriteFailsIfTheDiskTurnsReadOnlyBeforeItsNameIsSynced` | storage |
| Every read of an input is checked | `ReadsOnlyThePinnedVersion`, `test_an_overwritten_input_never_mixes_versions` | storage |
| A link to nothing fails the job | `test_a_glob_leaves_out_no_link_to_nothing`; tried in a folder | storage |
| `file://` works | `NormalizeUrlGivesOneFormForEachSpelling`; tried | storage |
| Writes carry CRC32C, and need an ETag | `AWriteCarriesItsChecksum`, `test_a_write_is_repeated_until_the_store_confirms_it` | storage |
| Only `NoSuchKey` makes a 404 an absence | `AProxysPageIsNeitherAnObjectNorItsAbsence`, `AProxys404IsAPassingFaultOfEveryCall` | storage |
| Other signals, and Ctrl-C in `wait`, cancel nothing; `cancel` returns once it has | `test_no_other_signal_cancels_a_job_and_cancel_returns_once_it_has`\* | guarantees |
| A client's pause uses no patience | `test_a_client_does_not_count_its_own_pause` | guarantees |
| A retry keeps its deadline and priority | `test_a_retry_keeps_the_first_deadline`, `test_a_retry_keeps_the_first_priority_under_the_next_leader` | operations |
| Lateness changes no row or exit code | `test_a_late_job_says_so_and_gives_the_same_rows` | operations |
| `combine` refuses missing or foreign parts | `test_combine_takes_each_part_of_one_check_once` | results |
| `digest` and `recall` in parts equal the whole | `test_the_parts_of_a_right_result_add_up`, `test_recall_against_some_exact_rows` | results |
| `generate` refuses foreign files | `test_generate_replaces_only_its_own_files`, `RefusesToMixWithOtherFiles` | reference |
| `cluster up` waits for all workers | `test_cluster_json_describes_a_process_for_each_node` | cluster |
| `cluster down` kills no stranger | `test_down_stops_restarted_nodes_and_spares_strangers` | cluster |
| A broken log is called damaged, and damage is never skipped | `test_damage_is_not_skipped_as_invalid_rows_are`\*, `ReportsDamageInsteadOfDroppingRows` | inputs |
| Nor is a row of several vectors | `test_vectors_of_shape_1_by_d` | inputs |
| A `Period` or a lost `RangeIndex` is refused | `test_pandas_periods_are_refused_if_they_are_read`, `test_a_pandas_index_that_was_lost_is_not_replaced_by_positions` | inputs |
| A refusal gives both figures | `test_a_job_that_cannot_fit_is_refused_with_both_figures` | cluster |
| An error names the row's id | `test_invalid_rows_fail_the_job_or_are_listed` | inputs |
| It names the deadly task | `ATaskThatKillsItsWorkersFailsItsJob`; its message was read | guarantees |
| It names a later format's version | `ARecordOfALaterFormatIsRefusedByItsVersion` | formats |
| `error:` goes to standard error | `test_bad_usage_names_its_cause_and_writes_nothing` | reference |
| Progress shows after 2 s, and each minute | `test_a_long_join_shows_progress_and_ctrl_c_leaves_it_resumable`; the times were read | operations |
| The network's 15 s and 30 s | Read | cluster |
| An index accounts for each row | `test_a_refresh_whose_runs_hold_other_rows_than_the_files_gave_does_not_commit` | guarantees |
| At most 12 x k candidates a query | `test_shuffle_bound.py`, `FloorsKeepTheShuffleSmallOnASortedBase`. Tried on 60 stripes with `--where`, `--exclude`, `--differ-on` and 2,000 groups: 3.3 to 8.1 x k | guarantees |
| The same, with few groups | **Broken.** At k=10, 12 groups gave up to 12.3 x k, and 9 gave 54 x k, since only a k-th group gives a floor. The cure is a floor for each group. `test_fewer_groups_than_k_keep_the_shuffle_small`\* is expected to fail | Known issues |
| The list of fixed hangs and crashes | Not a promise of its own: this folder has them, with their tests | A link in the changelog |

## Promises that were weakened

| Promise | Checked by | Where it stands |
|---|---|---|
| The earliest command of an id counts, under any spelling of the path | `TheEarlierGivesTheJobItsPlaceThoughItArrivesSecond`, `test_a_waiting_job_is_superseded`, `test_a_retry_has_the_turn_of_the_command_that_still_waits` | Again in results. A retry from another machine is a known issue. The tenth of the wait is the figure for the old "drift" |
| A running job is never interrupted | `test_a_job_that_gives_up_its_workers_keeps_its_finished_blocks` | Replaced by jobs side by side, with a step in the changelog |
| A takeover in 3 s, a loss in 2 s | `ADeadLeaderIsReplacedWithinSeconds`, `ASilentWorkerIsOnlySuspectedIfSuchSilencesHaveLatelyEnded` | guarantees has today's times |
| Others pass a job whose output is down; it can be cancelled; a standby relieves a hung leader | `AJobWhosePartsCannotBeWrittenLetsOthersPass`, `NeedsNoOutput`, `ALeaderWhoseOutputHangsYields` | Again in guarantees |
| Too small a disk fails a `.parquet` job | `test_a_parquet_file_whose_disk_is_too_small_for_it_twice_fails`, and its twin for the parts | Again in guarantees |
| Each tight or busy cluster gets the recall; held-out queries are exact | `test_a_hard_cluster_is_not_averaged_with_easy_ones`, `test_meets_the_recall_overall_and_in_hot_clusters`; the second was read | Again in approx |
| Under 2,048 queries are exact | `test_approx_keeps_its_recall_and_its_rows_anywhere` | Through an index, replaced by small batches |
| Rewrites at an eighth, a sample in each refresh, an index of the base's size | `test_runs_that_come_due_together_are_folded_over_several_nights`, `test_small_changes_add_up_to_new_lists_only_if_the_rows_drift` | Replaced by cheap refreshes and codes, as approx describes |
| An index of another table, metric or column is refused | `test_a_join_refuses_an_index_without_its_columns`, `test_a_join_refuses_a_stale_index_and_says_how_to_refresh_it`; tried for another table | Again in approx |
| A compacted or old index keeps its lists | Tried: after compaction, the recall was equal, and so were the centroids after a refresh | Again in approx. An old one may lack rows, so it is built afresh, as the changelog says |
| Python grows by 300 MB for 512 | `test_large_tables_stay_within_memory` | Again in python. Scanners are a known issue |
| Any Iceberg table is copied | Read | Replaced by reading in place. python lists the refusals, and the way to copy |
| Python reads an old `.parquet` result | Tried: footers name their job from 17d5bdc on | Replaced by "never another job's rows". The changelog now says which files |
| A request times out after 30 s | `ASilentStoreGetsNoExcuseAndFewQuestions`, `AnObjectThatNeverComesBecomesAFaultAndStaysOne` | Holds for a silent store. storage has the wait for one slow object |
| The next job mends half a log entry | `HalfAnObjectIsWrittenAgainOnlyIfItHasTheSameBytes`; its caller was read | Again in storage. An entry that no read finds is a known issue |
| A refresh outlasts the loss of most workers | `test_a_refresh_is_planned_again_although_repeated_rows_then_pair_up_otherwise` | Fixed earlier. Slow `--approx` under churn, or with tiny lists, stays a known issue |

## Disagreements

| Topic | What the manual says now |
|---|---|
| The full size | The README's limits say that only an approximate join has run at it |
| Missing queries | Only a filter or `--invalid skip` leaves any out, and skipped ones are listed |
| "Only delays" | A coordinator must be left or come back. A task that kills ten workers is the job's fault. Past a quarter, no answer is wrong |
| Snapshots and positions | inputs says that a snapshot copies nothing, and that positions change with the files. Deletion vectors stay the owner's choice |
| The order of rows | It is an input only for position ids, and for ties in both score and id |
| k rows under `--approx` | approx has the conditions of guarantees |
| Iceberg commits | guarantees says that Python makes and reports them |
| Repeated work | guarantees names the two cases that start over |
| `clean` and queued jobs | The promise stands, and links to its known issue |
| Encrypted connections | They are those of nodes and clients. operations covers the page |
| A busy store | See below |
| SIGTERM | A worker finishes its work unless its time is up. `test_a_worker_leaves_unfinished_work_once_its_time_to_hand_over_is_up` |
| Python's Ctrl-C | Without a cluster it only stops the job, which can go on. Tried |
| Ids, `NEARJOIN_SIMD`, exit code 4, the help's defaults | Each follows the program |
| `--compact` for old indexes, `WITHDRAW`, the figures of speed, the version number | Earlier changes had settled these |

## False statements

- **A busy store "starts no work twice".** That holds while it refuses many workers (`StoreBudget::IsBusy`). One that is only slow can get a late read twice.
- **A worker short of CPU is found in "about 2 s".** Its share is averaged over 4 s and must fall to a quarter, which takes a busy worker at least 5.5 s.
  One of three, stopped by signals for all but 20, 10, 5 and 2% of the time, sat out after 10.0, 7.5, 13.2 and 6.7 s, on a crowded machine.
- **The nightly example** used the tutorial's job id with other options. It now has another day.
- **Unusual groups get "0.89 or more".** An independent test got 0.78 for new items among near-copies. It can be lower. Here 100,000 base rows were 1 to 100 noisy copies
  of random items, 98% of the queries were further copies, and 2% were new items. The mean recall was always 0.979 or more. The new items got 0.98 to 1 where items filled all
  dimensions (nine sets), 0.85 in 8 or 16 of 64 (three), and 0.49 to 0.67 in 32 of 128 or 256 (six, with 10 or 20 copies, noise of 0.05 and k=10). Joined alone, 4,000 new items got 0.97 (five sets).
