# Bugs, by cause

Each entry says how a bug showed, what caused it, and how it was fixed. One with several causes is listed under its main one.
[Known issues](../../README.md#known-issues) has those that are open today.

| Cause | Entries |
|---|---|
| [An ending was guessed](#an-ending-was-guessed) | 25 |
| [Files were deleted without proof, or never](#files-were-deleted-without-proof-or-never) | 30 |
| [A call landed late](#a-call-landed-late) | 15 |
| [A job's place or id was known only to one process](#a-jobs-place-or-id-was-known-only-to-one-process) | 36 |
| [One node's view passed for the truth](#one-nodes-view-passed-for-the-truth) | 19 |
| [A wait had no end, or held up others](#a-wait-had-no-end-or-held-up-others) | 32 |
| [The wrong worker was blamed, or given the work](#the-wrong-worker-was-blamed-or-given-the-work) | 32 |
| [Saved work was trusted by its name](#saved-work-was-trusted-by-its-name) | 17 |
| [A write was not synced or read back](#a-write-was-not-synced-or-read-back) | 10 |
| [A shortcut or a sample misled the search](#a-shortcut-or-a-sample-misled-the-search) | 18 |
| [A path meant other files than the user did](#a-path-meant-other-files-than-the-user-did) | 23 |
| [A value changed on its way between types](#a-value-changed-on-its-way-between-types) | 40 |
| [A table's partitions had different types](#a-tables-partitions-had-different-types) | 12 |
| [Another library was trusted](#another-library-was-trusted) | 32 |
| [S3's settings or replies were misread](#s3s-settings-or-replies-were-misread) | 13 |
| [Memory or another resource was not counted](#memory-or-another-resource-was-not-counted) | 50 |
| [An upgrade met what an earlier version left](#an-upgrade-met-what-an-earlier-version-left) | 6 |
| [A report, a hint, a check or the manual was wrong](#a-report-a-hint-a-check-or-the-manual-was-wrong) | 32 |
| [The build, a launcher or a test was at fault](#the-build-a-launcher-or-a-test-was-at-fault) | 15 |

## An ending was guessed

The records and the output could disagree, and absence counted as proof. [One verdict](../verdict.md) now decides.

- [A job could be reported as failed, and its `.parquet` file land later](late-file-after-a-failure.md) (overruled)
- [A job started a new log in a table that was being restored](new-log-in-a-half-restored-table.md)
- [A job that had decided to commit could not end once its table was deleted](deleted-folder-holds-a-decided-job.md) (overruled)
- [A job that had lost its notes was still cancelled, and then published](half-deleted-side-folder-hid-an-upload.md) (overruled)
- [A job that had lost its side folder was cancelled, and then published](lost-side-folder-hid-an-upload.md) (overruled)
- [A job that had published its rows ended as cancelled](published-job-was-cancelled.md) (overruled in part)
- [A job waited for ever for an output that had been deleted](deleted-output-was-awaited.md) (overruled in part)
- [A job was told as failed although it was, or could still be, published](failed-job-may-still-commit.md) (overruled)
- [A job whose log entry was denied never ended](denied-log-entry.md) (overruled)
- [A job without a cluster fails if its share is away for a moment](local-commit-fails-on-a-brief-unmount.md) (overruled)
- [A published job ended as failed if its share was away twice](published-job-fails-on-two-unmounts.md) (overruled)
- [A superseded job failed with "another process ran the same job"](superseded-job-was-told-as-overtaken.md)
- [A table that was moved passed for deleted](moved-table-passed-for-deleted.md) (overruled)
- [A table's first job could be neither committed nor withdrawn](first-job-could-not-be-withdrawn.md) (overruled)
- [After its snapshot had expired, a committed job heard other endings](an-expired-snapshot-changed-a-jobs-ending.md)
- [An upload that could never land held up its job and the `cancel`](refused-upload-held-a-cancel.md) (overruled)
- [Ctrl-C told of an interruption, and the job committed](interrupted-job-had-committed.md)
- [Endings that rested on a bare mount point](endings-on-bare-mount-points.md) (overruled)
- [Five faults around the end of a call](python-endings.md)
- [Parts that followed a table's deletion kept other jobs from its folder](parts-after-a-deletion-blocked-a-table.md)
- [Some jobs stayed unknown for good](jobs-that-could-not-end.md)
- [Two commands with one id heard different endings](twins-heard-two-endings.md)
- [Two false endings after an output was deleted](endings-in-a-successor.md)
- [`cancel` could not tell a restore from a restart, or a deletion from an absent share](restore-or-restart.md) (overruled)
- [`cancel` waited for a silent output after a takeover, or just before the commit](cancel-waited-for-the-output.md) (overruled)

## Files were deleted without proof, or never

Each deletion now needs a record that proves it safe, by the rules of [the verdict](../verdict.md).

- [A backup beside running jobs did not restore whole](backup-beside-running-jobs.md)
- [A cluster that ended with its job left a copy of the result](stopped-cluster-left-a-copy.md)
- [A committed job deleted its own parts if its share was away for a moment](clean-up-deletes-published-parts-on-a-brief-unmount.md) (overruled)
- [A job committed files that a `VACUUM` had deleted](vacuum-during-a-commit.md)
- [A job on a registered copy of an Iceberg table deleted the original's result](iceberg-second-registration.md)
- [A job that could not be cancelled made Python's temporary folder anew](parts-after-an-unheard-cancel.md)
- [A join in passes kept every pass's saved answers, and filled `--state`](saved-answers-filled-the-store.md)
- [A killed job's half-written file kept every later one from being written](killed-upload-took-the-room.md)
- [A rerun deleted the files of a superseded job, which then failed with a false cause](rerun-deleted-a-living-jobs-files.md)
- [A table lost committed files in the middle of its restore](half-restored-table-lost-files.md) (overruled in part)
- [A temporary result landed after its folder was removed](result-after-a-killed-python.md)
- [Each try of a job without its client left a probe](each-try-left-a-probe.md)
- [Ending a job deleted files of the table's current version](ending-a-job-deletes-a-version.md) (overruled in part)
- [Iceberg snapshots lost files](iceberg-snapshots-lost-files.md)
- [Leftovers stayed for ever](leftovers-stay.md)
- [Progress and probes stayed after their job had ended](stray-progress-and-probes.md)
- [The late parts of a job without a cluster stayed after its output was moved away](late-parts-stay.md)
- [The rerun of a killed job left its side folder beside the `.parquet` file](rerun-left-a-side-folder.md)
- [`clean` could delete a queued job's input before its note was there](note-came-after-the-acceptance.md)
- [`clean` could not free the parts that had filled a disk](clean-could-not-cancel-on-a-full-disk.md)
- [`clean` deleted the marker of a job that was being accepted](clean-took-a-live-draft.md)
- [`clean` deleted what a job of an unknown cluster needed](clean-missed-unknown-clusters.md)
- [`clean` deleted what a queued job needed](clean-missed-queued-readers.md)
- [`clean` deleted what was needed](clean-deletes-what-is-needed.md)
- [`clean` failed for good once an earlier `--state` was gone](clean-needed-an-earlier-state.md)
- [`clean` freed nothing in four cases, and a cancelled job's parts stayed](clean-freed-nothing.md)
- [`clean` left the temporary file of a killed `.parquet` job](clean-leaves-a-killed-upload.md)
- [`clean` took a committed job's parts during a restore](second-run-marked-committed-parts.md)
- [`clean` took missing records for an empty queue](missing-records-passed-for-an-empty-queue.md)
- [`generate` replaced a user's table](generate-replaces-a-table.md)

## A call landed late

A request cannot be recalled, so it may reach the next job with that id, or the next table in that folder.

- [A dropped table's late checkpoint passed for a table in the emptied folder](late-checkpoint-in-an-empty-folder.md)
- [A dropped table's late entry stopped the first job in its folder](late-entry-in-an-empty-folder.md)
- [A late checkpoint that came with its entry hid a new table's only night](late-checkpoint-with-its-entry.md)
- [A late checkpoint went unseen if the table's first job had been withdrawn](late-checkpoint-after-a-withdrawal.md)
- [A late log entry spoiled a table that was made anew](late-entry-after-a-drop.md)
- [A late record of one run ended the next](late-record-ends-the-next-run.md)
- [A paused first job made a sound table look like a dropped one](paused-first-job-passed-for-a-table.md)
- [A revision that landed late cost a job its finished work](late-revision-cost-finished-work.md)
- [A second process of a job wrote its published copies again](published-copies-were-written-again.md)
- [A table that another tool had replaced was refused as a dropped one](replaced-table-taken-for-dropped.md)
- [Calls that landed late harmed the next run](late-calls-harmed-the-next-run.md)
- [Late parts of a deleted output blocked its folder](late-parts-were-strangers.md)
- [One of two equal commands failed with a false cause](plan-landed-after-its-twin.md)
- [The expiry of old records harmed the next job with that id](expiry-harmed-the-next-job.md)
- [Workers followed orders that they had no room for](orders-for-an-earlier-process.md)

## A job's place or id was known only to one process

A new leader or a retry lost it. Jobs are now [stored first, and planned later](../accept-then-plan.md).

- [A cancel that raced a refusal gave one id two outcomes](cancel-raced-a-refusal.md)
- [A clock's rate can swap two jobs across a takeover](clock-rate-across-leaders.md)
- [A cluster deleted the marker of another cluster's job](marker-of-another-cluster.md)
- [A command without an id took the turn of an interrupted job](rerun-took-an-old-turn.md)
- [A command that waited replaced the result of a later rerun](rerun-lost-to-a-waiting-command.md)
- [A job committed twice after an Iceberg table's data path changed](iceberg-data-path-changed.md)
- [A job followed a turn that was about to be corrected](turn-not-yet-corrected.md)
- [A job for one file ended as superseded, or failed, when it should have committed](file-job-superseded-wrongly.md)
- [A job that `status` listed was unknown to `status ID` and `wait`](waiting-job-was-unknown.md)
- [A job that waited for workers was lost with its client](waiting-job-was-lost-with-its-client.md)
- [A job that waited was put before one that had been accepted](fast-clock-put-a-waiting-job-first.md)
- [A job that was not accepted yet could not be cancelled, and could commit after Ctrl-C](waiting-job-could-not-be-cancelled.md)
- [A job that was refused committed, and Ctrl-C reported an old commit](refused-job-committed.md)
- [A job's second command gave it its place and its priority](second-command-gave-a-job-its-place.md)
- [A leader that was denied the store for a moment refused a sound job](brief-denial-refuses-a-waiting-job.md)
- [A refusal did not always keep out an earlier try's plan](refusal-was-not-stored.md)
- [A refusal was told a second after its cause had passed](refusal-waited-for-the-history.md)
- [A retry after exit code 4 replaced a later result](retry-after-exit-code-4.md)
- [A retry by another user, or with other addresses, lost its command's turn](retry-by-another-user.md)
- [A retry in another container lost its command's turn](retry-in-another-container.md)
- [A retry of a job for a linked file replaced a later result](retry-by-another-spelling.md)
- [A switched link cost a file its result](switched-links.md)
- [A second job took the id of one that waited for workers](id-of-a-waiting-job-was-taken.md)
- [A submit that was held up on its way replaced a later job](submit-held-up-on-its-way.md)
- [A takeover changed the queue](queue-changed-at-a-takeover.md)
- [A waiting command's retry replaced a later job's result](retry-lost-the-first-commands-turn.md)
- [A waiting job that was submitted again replaced a later job's result](resubmitted-job-lost-its-turn.md)
- [A waiting job without its client was lost in an outage of the store](waiting-job-was-lost-in-an-outage.md)
- [An earlier job replaced a later one](earlier-job-replaced-a-later.md)
- [An output forgot an id, or made up what it had forgotten](outputs-forgot-their-ids.md)
- [An Iceberg table forgot an id with its snapshot](iceberg-forgot-an-id-with-its-snapshot.md)
- [Ctrl-C does not cancel a job on a cluster with no worker](ctrl-c-with-no-worker.md)
- [Ctrl-C waited for ever for a job that it had halted](ctrl-c-waited-for-a-halted-job.md)
- [Jobs that waited for workers ignored `--priority`](waiting-jobs-ignored-their-priority.md)
- [The first job after a restart lost its id when it was refused](first-refusal-took-its-id.md)
- [Three faults of letting a waiting job go on without its client](faults-of-jobs-without-a-client.md)
- [`cancel` said "there is no job" of one that was not accepted yet, and the job committed](cancel-called-a-waiting-job-unknown.md)
- [`status` listed a job twice while the state's writes failed](waiting-job-listed-twice.md)
- [`wait` denied a job between two tries of its client](wait-denied-a-job-between-two-tries.md)

## One node's view passed for the truth

A missing mount looks like an empty folder. [Other nodes are now asked](../coordinator-faults.md).

- [A cluster committed a job on a bare mount point](commit-on-a-bare-mount-point.md)
- [A cluster's nodes ignored the encryption that a catalog asks for](a-clusters-nodes-ignored-a-catalogs-encryption.md)
- [A coordinator that lost its `--state` went on, on its own disk](coordinator-without-its-state.md)
- [A job failed because its marker lay under a mount point](accepted-under-a-mount-point.md) (overruled in part)
- [A leader that alone got status 503 from a bucket never yielded](leader-that-alone-gets-503.md)
- [A leader that lost the output's mount blamed the workers, or hung](leader-without-the-output.md)
- [A leader whose output hung kept the lead once the job had given way](held-up-job-kept-its-leader.md)
- [A leader with a dead mount was never replaced](leader-with-a-dead-mount.md)
- [A leader without a share refused a sound join for its "missing" index](a-drafts-folder-passed-for-an-input.md)
- [A leader without the input refused a sound job](leader-without-the-input.md)
- [A leader without the inputs failed a sound job at its commit](leader-without-the-base-fails-a-job.md)
- [A leader without the output accepted a job while all other nodes restarted](accepted-while-the-others-restarted.md)
- [A leader without the output accepted a job while no worker was up](draft-with-no-worker-up.md)
- [A queued job whose output was down at its turn held up the others](queued-job-started-without-its-output.md)
- [A share that was gone for a moment failed the job that was being accepted](probe-under-the-mount-point.md)
- [A worker that lost `--state` between passes failed a sound job](worker-lost-the-state-between-passes.md)
- [An earlier job replaced a later job's file that it could not read](unreadable-file-was-replaced.md)
- [Four faults of one node that cost more than a delay](faults-of-one-node.md)
- [Silent workers counted as proof that an input was gone](silent-workers-count-as-witnesses.md)

## A wait had no end, or held up others

[Every call to the store now ends](../store-deadline.md), and a stuck job [gives up its workers](../jobs-side-by-side.md).

- [A `.parquet` job whose parts could never fit its disk waited for ever](parts-that-never-fit-the-disk.md)
- [A `.parquet` result that fitted its disk only once waited for ever](file-without-room-twice.md)
- [A backlog for a share that fails only reads holds up a sound job](backlog-for-a-share-that-fails-only-reads.md)
- [A few jobs with failing outputs took all turns](failing-jobs-take-all-turns.md)
- [A hung cache disk stopped a job for good](hung-cache-disk.md)
- [A job stayed stuck after its share was mounted anew](job-stuck-after-a-remount.md)
- [A job that its output refused waited for the leader's inputs](commit-waits-for-the-leaders-inputs.md)
- [A job that was starting or running held up the queue while its output was silent or full](stalled-job-held-the-queue.md)
- [A job waited for ever to replace what no file can replace](file-that-could-never-be-placed.md)
- [A job whose base was silent held up the queue](silent-base-held-the-queue.md)
- [A job whose output was silent could not be cancelled, and held up the queue](silent-output-held-the-queue.md)
- [A job with an unknown ending kept all later jobs from its output](an-unknown-job-held-up-its-output.md)
- [A leader whose share hung in an upload or a clean-up never yielded](leader-hung-in-an-upload-or-a-clean-up.md)
- [A message of over 1 GiB hung its job](message-of-over-a-gibibyte.md)
- [A reader's note held up its job, or did not protect it](reading-notes-held-up-jobs.md)
- [A sound job waited for each queued job whose share hung](backlog-for-a-dead-share.md)
- [A submit that hung on a share never ended, kept a sound standby out, and used up the leader's threads](submit-hung-on-the-leaders-share.md)
- [A worker freed its scratch on the thread that sends its heartbeats](scratch-was-freed-on-the-loop.md)
- [A worker whose share stopped answering in mid-job was not named](hung-share-was-not-named.md)
- [An outage that had ended lengthened later deadlines](an-outage-lengthened-later-deadlines.md)
- [An unknown ending passed the lead to and fro, and `wait` never exited](unknown-ending-passed-the-lead.md)
- [An urgent job that once gave way waited out all others](urgent-job-lost-its-priority.md)
- [Hundreds of waiting clients and a short pause stopped the queue](pings-stopped-the-queue.md)
- [One job's output that was down or full held up every other job](output-outage-held-up-the-queue.md)
- [One name that was slow to look up kept nodes from the sound coordinator](slow-name-held-up-all.md)
- [One refused write ended the saving of progress](progress-no-longer-saved.md)
- [One silent bucket held up the notes of all readers](one-bucket-held-up-all-notes.md)
- [One worker that the store never answered hung the job](worker-with-a-silent-store.md)
- [Read errors stalled the check of a job's parts](read-errors-stalled-the-check-of-parts.md)
- [The lead changed every 30 s after each coordinator's share had hung once](hung-call-outlasted-its-mount.md)
- [With a store that was silent at a job's start, the command said nothing for 152 s](silent-store-at-the-start.md)
- [`status ID` put a cancelled job back in the queue](status-queued-a-job.md)

## The wrong worker was blamed, or given the work

Separate rules and timers disagreed. See [the model of health](../health-model.md) and [the rule for copies](../relief.md).

- [A claimed tile waited behind the build of a stripe](claimed-tile-behind-a-build.md)
- [A pause of a few seconds cost as much as a death](a-pause-cost-as-much-as-a-death.md)
- [Relief copied stripes in a sound and busy fleet](copies-without-a-fault.md)
- [Workers idled for half of a text join, and an elevator could starve a stripe](idle-workers-on-text.md)
- [A few bad workers failed a sound job, since the others were not counted](few-bad-workers-seemed-many.md)
- [A job at fault waited for ever once a quarter of its workers was lost](error-without-a-second-witness.md)
- [A job hung for one bad worker in four, beside one that its plan left out](left-out-worker-was-not-used.md)
- [A job on uneven workers waited for ever once one was lost](uneven-fleet-bore-no-loss.md)
- [A job that should have failed waited for ever beside one bad worker](failed-task-waited-on-a-bad-worker.md)
- [A job that was at fault failed with a bad worker's error](job-failed-with-a-workers-error.md)
- [A job was planned for too few workers after a whole restart](planned-for-too-few-after-a-restart.md)
- [A job whose plan no longer fitted its workers waited for ever, and so did the queue](plan-outlived-its-workers.md)
- [A job with a repeated query id hung beside a quarter of bad workers](failed-worker-was-not-called-back.md)
- [A quarter of bad workers could fail a job](few-bad-workers-failed-a-job.md)
- [A rolling replacement of workers failed a sound job](task-ran-ahead-of-a-rolling-replacement.md)
- [A saturated network got rows many times](rows-sent-again-under-congestion.md)
- [A share that was away for 2 s failed a job that had just been accepted](share-away-when-workers-began.md)
- [A slow worker with the first address got every step of one task](slow-worker-got-every-single-task.md)
- [A slow worker's stripes got no other copy](slow-holder-kept-its-stripes.md)
- [A small job stayed on one very slow worker](slow-worker-in-a-crew-of-one.md)
- [A sound worker got more rows than its room, for a bad worker's task](failed-task-passed-a-workers-room.md)
- [After a change of leader, a job waited for ever for a worker that was cut off](cut-off-worker-never-checked-its-links.md)
- [After two quick restarts, a job was planned for too few workers](stale-count-of-workers.md)
- [An accepted job failed if a small worker started first](small-worker-starts-first.md)
- [Carried columns are sent again on a saturated network](carried-columns-sent-again-under-congestion.md)
- [Five faults that each took a rare seed](rare-seeds.md)
- [Luck decides after how many deaths a task is blamed (open)](luck-in-blaming-a-task.md)
- [One bad worker stopped a small job beside a long one](bad-worker-in-a-crew-of-one.md)
- [Simulator seeds that ended too late](seeds-that-end-too-late.md)
- [Sound workers sat out for slow links, and for other workers' cut ones](sound-workers-blamed-for-links.md)
- [Throttled writes caused a takeover](throttled-writes-caused-a-takeover.md)
- [Two cases that cost time (the first is open)](two-slow-cases-that-stay.md)
- [Two groups that could not reach each other held up a job for 25 to 49 s](split-racks-waited-like-congestion.md)
- [With equally slow scratch disks, the workers took turns at sitting out](equally-slow-disks-took-turns.md)
- [Workers spent their whole lives on loading spare copies](lives-spent-on-spare-copies.md)

## Saved work was trusted by its name

It is now [checked by its content](../saved-work.md), and an index [by the sums of its rows](../index-row-sums.md).

- [A Python result gave another job's rows](python-gave-another-jobs-rows.md)
- [A backup of the inputs failed a job that waited](link-failed-a-waiting-job.md)
- [A hard link or a `chmod` counted as a change of the file](links-and-chmod-of-inputs.md)
- [A job went back to passes that it had ended](passes-were-repeated.md)
- [A join took rows from an index that were not its base's](index-rows-that-are-not-the-bases.md)
- [A negation in a narrower filter made a fresh index stale](a-negation-made-a-fresh-index-stale.md)
- [A refresh dropped moved rows for good](refresh-dropped-moved-rows.md)
- [A restored job took the receipts of a lost plan](receipts-of-a-lost-plan.md)
- [A snapshot of an earlier release was trusted](snapshots-of-earlier-rules.md)
- [A stale index counted as fresh, and a fresh one as stale](stale-index-counted-as-fresh.md)
- [A worker joined pieces of two copies of a plan](pieces-of-two-plans.md)
- [A worker kept a damaged stripe for every later job](damaged-stripe-was-kept.md)
- [An option of 0 passed for no option](an-option-of-zero.md)
- [Nothing showed that all blocks probed by one rule](no-receipt-named-its-rule.md)
- [Queries got no rows through an index that had counted other rows](lists-counted-other-rows.md)
- [The list of skipped rows had rows twice after a restore](skipped-rows-of-a-lost-plan.md)
- [Two deals of the base had one name](two-deals-with-one-name.md)

## A write was not synced or read back

See [the checksums](../checksums.md).

- [A commit's copies were not read back, and had no bounds](copies-were-committed-unread.md)
- [A damaged `.parquet` result replaced a sound one](one-file-was-committed-unread.md)
- [A damaged part was committed](damaged-parts-were-committed.md)
- [A damaged record in a commit hangs the job and its `cancel`](damaged-record-in-a-commit.md)
- [A part that was damaged after the outcome was committed](part-damaged-after-the-outcome.md)
- [A queued job's damaged plan failed `cancel` and `clean`](damaged-plan-of-a-queued-job.md)
- [A reported commit did not last, and half an entry stopped later jobs](commit-that-did-not-last.md)
- [A restored index could not be built again](restored-index-without-manifest.md)
- [An Iceberg catalog named metadata that was not yet synced](iceberg-metadata-synced-late.md)
- [Iceberg commits were unsynced, misplaced, untold or refused](iceberg-commits-were-unsafe.md)

## A shortcut or a sample misled the search

Each shortcut now meets each option in [a seeded search](../searching-for-wrong-answers.md).

- [A base with no valid row crashed a worker that sorted queries into lists](tree-of-no-dims.md)
- [A refresh of an unchanged base rewrote the index](outliers-taken-for-drift.md)
- [A small batch shuffled up to 43 x k candidates a query](shuffle-on-a-drifting-base.md)
- [A table's dims were not its commonest length](dims-from-a-sample.md)
- [APPROX left hard groups of queries short](recall-of-hard-groups.md)
- [APPROX missed rare matches, and reported a high recall](recall-of-rare-matches.md) (overruled in part)
- [APPROX wrote past a buffer at 300, 400 or 784 dims](write-past-the-scanner-buffer.md)
- [An exact join shuffled up to 14 x k candidates a query](shuffle-over-its-bound.md)
- [An exact join under `--where` lacked neighbours on a cluster](sketch-forgot-its-hit.md)
- [Approximate rows depended on the plan under `score < X`](capped-bound-passed-for-proof.md)
- [Rows far from the rest were put in the wrong lists](far-rows-in-the-wrong-lists.md)
- [Small `--match-on` keys were approximated](small-key-passed-for-large.md)
- [The rule from a quarter left whole clusters short of the recall](quarter-left-clusters-short.md)
- [Wrong neighbours for sparse vectors](sparse-vectors-after-a-trial.md)
- [Zero queries were only probed, and left out of the recall](zero-queries-in-the-recall.md)
- [`--approx --match-on` approximated a small key](small-key-taken-for-large.md)
- [`--nprobe` passed over the nearest list beside rows of huge magnitude](nprobe-beside-huge-rows.md)
- [`--nprobe` passed over the nearest list](nprobe-passed-over-the-nearest-list.md)

## A path meant other files than the user did

Links, globs and other tools' folders hide what belongs to a table. See [the table of marks](../managed-folders.md).

- [A Delta partition passed for plain files under keys for it alone (partly open)](delta-partition-under-limited-keys.md)
- [A Delta table's files passed for plain ones under limited keys, unless they were a partition](files-below-a-denied-log.md)
- [A chain of links led through a Delta table](chains-of-links.md)
- [A commit of Databricks was held against the wrong files](the-reach-of-databricks-commits.md)
- [A glob matched an output's files by chance](globs-that-matched-by-chance.md)
- [A glob of Delta partitions joined deleted rows under limited keys](a-glob-of-partitions-under-limited-keys.md)
- [A glob took other files than a shell would](globs-took-other-files.md)
- [A join beside a running Spark stream read a part of a committed batch](half-a-batch-of-a-running-stream.md)
- [A link from above a log led to a replaced file](a-link-from-above-a-log.md)
- [A partition `_day=2` was left out if it was a link to nothing](partition-with-an-underscore.md)
- [A partition whose value ends in `.crc` was left out](partition-named-like-a-checksum.md)
- [A self-join read two versions of its one table](a-self-join-of-two-versions.md)
- [A stream's unseen log, a hint for both tables, and skipped rows in a key's size](siblings-of-unseen-inputs.md)
- [Deleted rows were joined if the keys could not see the metadata](tables-behind-a-denial.md)
- [Files and logs that could not be seen counted as absent](unseen-inputs-were-left-out.md)
- [Files that a Spark stream had not committed were read](uncommitted-files-of-a-stream.md) (overruled in part)
- [Files that others added to a Spark stream's folder were left out](other-files-in-a-streams-folder.md)
- [Five inputs were guessed at, and gave wrong rows](inputs-that-were-guessed.md)
- [Links doubled a file's rows, or brought back a Delta table's deleted rows](links-among-input-files.md)
- [Links, letter case and nesting got past the guards of an output](output-guards.md)
- [One user's records shut others out of a shared file](records-shut-out-other-users.md)
- [The files of a Spark stream's first batch were read before it committed](stream-without-a-committed-batch.md)
- [Two leads on inputs that were no bugs](two-leads-on-inputs-that-were-no-bugs.md)

## A value changed on its way between types

Casts, folder names and calendars each had cases that round, wrap or compare as text.

- [A Delta column took the values of its twin in another letter case](twin-columns-of-a-delta-table.md)
- [A column of text in one file and UUIDs in another matched only in part](text-in-one-file-and-bytes-in-another.md)
- [A column or field was null if a file spelled a letter beyond ASCII in another case](letter-case-beyond-ascii.md)
- [A column that Parquet cannot hold ended a job as a bug](types-that-parquet-lacks.md)
- [A decimal beside a float got another value](decimals-beside-floats.md)
- [A filter on very long decimals kept the wrong rows](long-decimals-in-filters.md)
- [A filter was refused if two numbers together needed over 76 digits](decimals-that-no-type-holds.md)
- [A filter went by a folder although a later file had a column of its name](namesake-in-a-later-file.md)
- [A filter's constant decided whether values in a folder of nulls were refused](values-in-a-folder-of-nulls.md)
- [A large decimal wrapped on its way into a partition's column](decimal-wrapped-in-a-partition.md)
- [A null in a carried fixed-size list made an Iceberg result unreadable](null-list-lost-icebergs-field-ids.md)
- [A required list of fixed size under a null struct was called damaged](required-fixed-list-under-a-null.md)
- [A struct that was null in a whole row group was called damaged](null-struct-called-damaged.md)
- [A struct's field became null if a file spelled it in another letter case](struct-fields-in-another-case.md)
- [A table of one struct got positions for ids](positions-beside-a-field-of-ids.md)
- [A value that its table's type could not hold was called damage](sound-files-called-damaged.md)
- [A working folder whose name is not UTF-8](working-folder-not-utf8.md)
- [An Iceberg output with two fields of one path failed at its commit](iceberg-fields-with-one-path.md)
- [An index that carried a time of day could not be used](times-through-an-index.md)
- [An unread key of a dict failed a job, and a warning named a deleted list](an-unread-key-of-a-dict.md)
- [Carried nested columns got another row's values](carried-nested-columns.md)
- [Categories and intervals were ordered by their bytes](orders-that-were-lost.md)
- [Columns of only nulls, and positions in a check in parts, were refused](nulls-and-positions-were-refused.md)
- [Dates and times in Spark's legacy calendar were shifted](legacy-calendar-of-spark.md)
- [Folders were compared otherwise by `--where` than by keys](folders-had-several-typings.md)
- [Lists of float16 went to an Iceberg table only once](narrow-lists-failed-in-an-iceberg-table.md)
- [No decimal32 fitted into an int64 column](narrow-decimals-as-integers.md)
- [One folder such as `NaN` changed which other rows matched](word-among-typed-folders.md)
- [Partitions of an Iceberg output mixed units of time](iceberg-durations-of-two-units.md)
- [Pickles of other protocols were scored](pickles-as-vectors.md)
- [Python cut half floats to integers](half-floats-cut-to-integers.md)
- [Python made up values, and scored ids as dims](python-made-up-values.md)
- [Python refused a table whose maps held dictionaries](dictionaries-within-maps.md)
- [Python's copies lost a field's order, and took a struct for bare vectors](pythons-copies-lost-orders-and-ids.md)
- [The check of a folder against its files' column erred both ways](folder-beside-its-namesake.md)
- [Times were cut to dates, and one time made two groups](times-in-folders.md)
- [Two guesses that came with fixes](integer-folders-ordered-as-text.md)
- [UUIDs that were stored as bytes equalled no UUID](uuids-stored-as-bytes.md)
- [`--match-on` merged values of a Delta partition that is declared as text](delta-partitions-of-text-as-keys.md)
- [pandas periods and DuckDB's zoned times lost their meaning](periods-and-zoned-times.md)

## A table's partitions had different types

A column of nulls gets its type late, and earlier files must then be converted.

- [A column of the null type could not get its type after a compaction](null-column-after-compaction.md)
- [A commit that copied many files lost every race for a version](copying-commit-lost-every-race.md)
- [A copy of a categorical column took minutes, or passed its memory](copy-of-a-categorical-column.md)
- [A copy shifted another night's dates before 1582](copy-shifted-old-dates.md)
- [A first night of empty lists settled their type](first-night-of-empty-lists.md)
- [A night with lists of the null type failed if another job overtook it](lists-of-nulls-were-not-converted.md)
- [A partition was refused although its numbers fit](numbers-that-fit-were-refused.md)
- [A partition's types were mixed, or not converted](types-of-partitions.md)
- [Deleted values kept a column from getting its type](deleted-values-fixed-a-type.md)
- [DuckDB could not read the files of nights that began with a column of nulls](first-night-of-nulls.md)
- [One of two first partitions failed for its types, if they were written at once](first-partitions-at-once.md)
- [deltalake could not checkpoint a table after a column had got its type](checkpoint-with-an-earlier-type.md)

## Another library was trusted

Streams ended early in silence, statistics were wrong, and conversions changed values.

- [A Spark frame's strings were garbled, and a null struct beside a timestamp was refused](sparks-stream-declared-other-types.md)
- [A filter dropped row groups whose null count was overstated](overstated-null-counts.md)
- [A filter hid equality deletes, and two smaller gaps](python-guards-with-gaps.md)
- [A filter trusted wrong bounds from polars](wrong-bounds-from-polars.md)
- [A refreshed index was no ordinary table](index-deletion-vectors-by-default.md)
- [A retry joined only the rest of a stream](python-retry-joined-the-rest-of-a-stream.md)
- [A sorted Lance dataset lost and doubled rows](lance-was-read-in-pages.md)
- [An Iceberg scan with `!=` on an added column lost the older rows](an-iceberg-filter-on-an-added-column.md)
- [Ctrl-C in a DuckDB relation's query raised RuntimeError](duckdb-hid-a-ctrl-c.md)
- [DuckDB's `BIGNUM` came back as its inner bytes](duckdb-bignum-as-bytes.md)
- [Forks and nested calls broke Python's copies](python-forks-and-nested-calls.md)
- [Iceberg scans were misread](iceberg-scans-were-misread.md)
- [No job could commit after deltalake had checkpointed a deleted null partition](tombstone-of-a-null-partition.md)
- [Only one class of spent stream was refused](python-took-other-spent-streams-for-empty.md)
- [Ordinary files were refused](ordinary-files-were-refused.md)
- [Other tools showed an index's hidden rows, or doubled its rows](other-tools-showed-an-indexs-hidden-rows.md)
- [Python changed ids and values on their way](python-changed-values.md)
- [Python changed packed vectors beside a row of floats, and in a series of objects](python-misread-packed-rows.md)
- [Python closed the caller's DuckDB stream before it read it](python-closed-a-duckdb-stream.md)
- [Python could not read a night of a table that allowed deletion vectors](python-refused-a-tables-features.md)
- [Python let other libraries' errors through](python-let-other-libraries-errors-through.md)
- [Python let the error of a closed stream through](python-let-a-closed-streams-error-through.md)
- [Python objects that Arrow changes passed the guards in five more forms](pandas-objects-that-passed-the-guards.md)
- [Python refused whole numbers among floats under any `vector_type`](python-refused-whole-numbers-among-floats.md)
- [Python took a DuckDB relation that was cut short for a whole table](python-took-a-cut-relation-for-whole.md)
- [Python took a stream that was cut short for a whole table](python-took-a-cut-stream-for-whole.md)
- [Python took blank lists from deltalake, and dates from numbers](deltalake-blanked-lists.md)
- [Python's new guards misjudged some tables](python-guards-misjudged-tables.md)
- [Three ways past what an Iceberg table or scan says](iceberg-nan-brackets-and-endpoints.md)
- [Values changed on their way in from Python](python-guessed-values.md)
- [`exclude_self` compared one table's row numbers with its ids](exclude-self-on-two-kinds-of-id.md)
- [polars showed an index's hidden rows under some paths](polars-showed-an-indexs-hidden-rows.md)

## S3's settings or replies were misread

The SDK overlooks settings, and proxies answer in the store's place. See [one identity](../one-identity.md).

- [A proxy's 404 page erased a result, or failed a job](a-proxys-404-page.md)
- [A proxy's page passed for a record](web-page-passed-for-a-record.md)
- [A proxy's page passed for the store's answer](redirect-passed-for-the-store.md)
- [Another service's endpoint was taken for S3's](another-services-endpoint-served-s3.md)
- [Keys in upper case in the credentials file lost to those in the config file](keys-in-upper-case-came-second.md) (overruled)
- [Keys that could not be renewed for a moment failed a job](keys-that-cannot-be-renewed.md)
- [Passing faults of the store counted as lasting](passing-faults-that-counted-as-lasting.md)
- [Python could not read a result that the program had written to S3](python-had-other-s3-settings.md)
- [Python could not read some results on S3](pythons-reads-from-s3.md)
- [Python's `exclude_self` needs the store on the client (open)](python-reads-the-store-for-exclude-self.md)
- [The SDK dropped an endpoint that the AWS tools honour](stray-line-hides-the-endpoint.md)
- [`exclude_self` asked the default S3, and skipped its guard](exclude-self-asked-the-default-s3.md)
- [erruled in part by [one identity for a job](../one-identity.md): keys with colons, indents or spaces are now read.](named-profile-was-passed-over.md)

## Memory or another resource was not counted

Plans went by averages, and libraries hold more than they return.

- [A carried struct on S3 passed `--memory`](read-ahead-of-a-struct.md)
- [A column that only the filter read got no room for its pages](large-pages-of-filtered-columns.md)
- [A filter read a large page again and again](large-pages-are-read-again.md)
- [A filter that kept the longer rows passed `--memory`](memory-under-a-filter.md)
- [A job on S3 aborted under `ulimit -v` or `ulimit -n`](s3-client-under-limits.md)
- [A job whose pages did not fit failed midway (partly open)](pages-that-do-not-fit.md)
- [A job with too many tasks waited for workers for ever](too-many-tasks-waited-for-workers.md)
- [A join passed `--memory` through an index whose filter keeps the long rows](memory-of-an-index-that-keeps-long-rows.md)
- [A list of structs of many texts failed its job midway, at the brink of `--memory`](lists-of-structs-of-many-texts.md)
- [A listing that was refused memory crashed the program](listing-without-memory-crashed.md)
- [A long filter took many times `--memory`](memory-of-long-filters.md)
- [A night that copied a compacted file passed its memory](memory-of-a-copy.md)
- [A refresh passed `--memory` when its new rows lay together](memory-of-a-crowded-refresh.md)
- [A refused thread crashed the program, and refused memory was tried for ever](refused-threads-and-memory.md)
- [A worker kept more of an earlier job's stripes than the next had room for](kept-stripes-past-the-limit.md)
- [A worker that returned was given a second share](spare-products.md)
- [APPROX filled the scratch that its refusal had asked for](scratch-without-the-sample.md)
- [An accepted job ran out of open files](open-files-on-scratch.md)
- [An approximate join took twice `--memory`](memory-of-probes.md)
- [An index passed `--memory` where its long values lay together](memory-of-index-builds.md)
- [An urgent job took a worker past `--memory`](memory-beside-an-urgent-job.md)
- [Deep nesting crashed the process in three more places](deep-descriptions-in-files.md)
- [Deleted rows, compressed batches and uploads passed `--memory`](memory-of-deletes-batches-and-uploads.md)
- [Idle and slow connections failed `/healthz`](idle-connections-failed-the-health-check.md)
- [Jobs that used all their room passed `--memory` by a few MiB](peaks-at-the-brink.md)
- [Large pages of ordinary text failed jobs that fitted](large-pages-of-text-failed-sound-jobs.md)
- [Lists of files passed `--memory` while they grew, and beside kept stripes (partly open)](memory-of-listings.md)
- [Long base ids passed `--memory` as soon as a column was carried](long-ids-beside-carried-columns.md)
- [Long ids failed a job that fitted, where the tables left no spare memory](long-ids-where-the-tables-just-fit.md)
- [Long text in similar rows passed `--memory`](long-text-in-similar-rows.md)
- [Many adjacent invalid rows passed `--memory`](memory-of-skipped-rows.md)
- [Near its least memory, a job had so many blocks that their records passed `--memory`](memory-for-many-blocks.md)
- [Often repeated query ids passed `--memory` before they were refused](memory-for-repeated-ids.md)
- [One filter or file killed the leader and every standby](inputs-that-killed-the-leader.md)
- [One huge value made every refresh rewrite the index](one-huge-value-rewrote-the-index.md)
- [One huge value took an index's build past `--memory`](memory-of-one-huge-value-in-an-index.md)
- [Parquet footers passed `--memory`](memory-of-footers.md)
- [Python held a whole union dataset, and still holds a scanner's rows](python-memory-of-unions-and-scanners.md)
- [Python's memory grew with the width of a table's rows](python-batches-of-wide-rows.md)
- [Reads had too little room for the pages of a struct or list](pages-of-structs-and-lists.md)
- [Reads passed `--memory` before anything looked at their size](memory-of-pages-and-adjacent-rows.md)
- [The merge of a quarter's answers took many times `--memory`](merge-of-a-quarter-past-memory.md)
- [The tasks that open files left no room for the process](opening-tasks-left-no-room-for-the-process.md)
- [The window of a decompressor was not counted](zstds-window-was-not-counted.md)
- [Three seeds with a slow store did not end in time](small-base-was-read-for-each-row.md)
- [Tiny blocks in many passes exhausted the leader](tasks-had-no-limit.md)
- [Very many files passed `--memory`](memory-of-many-files.md)
- [Waiting clients used up the leader's open files](clients-used-up-the-open-files.md)
- [With many carried columns, a job ran out of the scratch that it had asked for](scratch-for-many-columns.md)
- [`--lists` passed its limit](too-many-lists.md)

## An upgrade met what an earlier version left

Formats now have pinned versions, and tests hold the program to stored samples.

- [A job that `fbaab8e` had accepted kept the inputs that it had misread](upgrade-kept-misread-inputs.md)
- [A job that waited for workers skipped its upgrade](waiting-job-skipped-its-upgrade.md)
- [A standby of an earlier release took the lead, and refused jobs that then committed](old-standby-took-the-lead.md)
- [An earlier cluster ignored a new client's options](formats-changed-without-a-version.md)
- [An unfinished job of an earlier version kept what that version got wrong](old-unfinished-jobs.md)
- [An upgrade failed sound jobs, and changed a small batch's rows](upgrade-failed-for-later-changes.md)

## A report, a hint, a check or the manual was wrong

The job itself was right.

- [A client that was paused gave up on a healthy cluster](paused-client-gave-up.md)
- [A command whose output failed exited 0](failed-output-exits-0.md)
- [A hint asked an index to carry two columns that it cannot hold together](hint-for-an-index-with-a-twin.md)
- [A report left out a worker that sat out while the parts were checked](sat-out-during-the-check-of-parts.md)
- [An ended job vanished from `status` after a takeover](ended-job-vanished-from-status.md)
- [An index's hints did not work, and two joins through one passed `--memory`](hints-and-memory-of-joins-through-an-index.md)
- [Options were misread in silence](options-misread.md)
- [Other readers could not open a table after its late checkpoint was moved away](hint-left-out-last-checkpoint.md)
- [Reports had a wrong recall, method or count of base rows](wrong-figures-in-reports.md)
- [The checks judged the whole by a piece](verify-in-pieces.md)
- [The command in a stale index's hint failed](hint-named-a-lost-column.md)
- [The documents disagreed with each other](documents-disagreed.md)
- [The hint for missing ids renumbered both tables](hint-renumbered-both-tables.md)
- [The list of skipped rows left out `row` for a file's first row](skipped-row-zero.md)
- [The manual's backup failed the jobs that were reading an index](backup-lost-the-times.md)
- [The manual's backup held a verdict without its parts, and its restore on S3 left files out](the-manuals-backup-and-restore.md)
- [The manual's backup on S3 failed the unfinished jobs that read an index](backup-in-parts-on-s3.md)
- [The shorter manual dropped promises, and disagreed with itself](promises-dropped-from-the-manual.md)
- [The status page answered a write with 400 or 404, by when its body came](page-answered-by-the-timing-of-a-body.md)
- [`--patience 10s` was refused](times-without-units.md)
- [`combine` refused the output of `--part 0/1`](only-part-was-not-combined.md)
- [`digest` told equal rows apart, and took other rows for equal](digest-of-nulls-and-decimals.md)
- [`files` listed files that were gone](files-of-a-cleaned-version.md)
- [`recall --partition` counted the exact result's other partitions](recall-of-a-partition.md)
- [`recall` gave 1.0 for a night that the exact table lacked](recall-of-a-missing-partition.md)
- [`status` and the metrics misled after a takeover](status-after-a-takeover.md)
- [`status` showed an ended job as running](ended-job-shown-as-running.md)
- [`status`, the metrics and the sample alert missed failures](monitoring-missed-failed-nights.md)
- [`verify` called a right night wrong when it lacked the job's record](verify-without-the-record.md)
- [`verify` passed wrong results, and failed right ones](verify-verdicts.md)
- [`verify` passed wrong results, and refused a right one](verify-passed-wrong-results.md)
- [`workers_lost` counted the whole fleet](cut-off-leader-counted-losses.md)

## The build, a launcher or a test was at fault

Some of these were false alarms.

- [A new source file made everything compile again](second-configuration-rebuilt-everything.md)
- [Checks had become weaker](checks-that-became-weaker.md)
- [Python's temporary folders leaked rows, or went too soon](python-temporary-folders.md)
- [Races in the project's own tests](races-in-the-tests.md)
- [Sound calls failed with Spark frames, and in the launchers](spark-frames-and-launchers-options.md)
- [The installed program looked in its build environment](installed-program-trusts-build-folder.md)
- [The rehearsal of a run on real machines failed now and then](store-was-ready-without-all-drives.md)
- [The simulator blamed a slow store for copies that slow workers needed](slow-store-check-blamed-slow-holders.md)
- [ThreadSanitizer reported a race in OpenSSL's hash table](thread-sanitizer-reported-openssls-hash-table.md)
- [ThreadSanitizer reported races in freeing Arrow's types](thread-sanitizer-reported-arrows-types.md)
- [`cluster down` killed another folder's cluster, or left nodes](cluster-down-and-its-folder.md)
- [`make sanitize` could not run](make-sanitize-could-not-run.md)
- [`make sanitize` failed on fingerprints that Arrow caches](thread-sanitizer-reported-arrows-fingerprints.md)
- [`make` replaced another checkout's environment](make-replaced-a-shared-environment.md)
- [`slurm.sh` hung or joined twice, and Spark workers got half their memory](slurm-and-spark-misjudged-their-machines.md)
- [`slurm.sh` ran the join of an earlier job with its number](slurm-ran-an-earlier-jobs-join.md)
