# The checks on eight cores

**The problem.** `.ci/run` had only run on 32 cores, where it takes 38 minutes from a fresh clone. It must now end within 90 minutes on 8 cores
and 32 GiB, with every check as strict as before. The aim was 65.

## Where the time goes

The machine had 8 cores of a Xeon at 2.3 GHz, and other work kept its load average between 21 and 69. So wall times said nothing, and these are CPU times
at `c664a221`, but for the seeds of `sim_test`, which ran with the quicker oracle below. Those of pytest include the nodes that detach.

| Stage | Core-minutes | How it is known | Its largest parts |
|---|---|---|---|
| Building the program | 39 | Ninja's log, before the other work began | `sieve.cc` takes 36 s |
| Building the tests | 21 | 17 measured, and 4 estimated for the simulator | |
| clang-tidy | 58 | Projected from every 35th file: 5.0 s each | |
| The C++ tests | 61 | Measured, one program or test of `sim_test` at a time | `sim_test` 40, `search_test` 15 |
| pytest | 99 | Measured, with 8 processes | Spark's launcher and `test_tiny_blocks.py`, about 100 s each |
| Building with sanitizers | 50 | Projected from five files, which take 1.2 times as long as without | |
| Running with sanitizers | 9 | [An earlier measurement](bugs/make-sanitize-could-not-run.md) | |
| All | 337 | | |

The limit on 8 cores is therefore 42 minutes, and about 3 more to create the environment. One stage after another should take about 57, because pytest
mostly waits: it took 18 minutes even on 32 cores.

No test needs more than 8 cores or 32 GiB. Every C++ test passed, and so did all but one of pytest's 4,093, at a mean load of 48. At least 13 GiB stayed free.
That one, `test_the_records_of_tiny_blocks_in_many_passes_keep_to_the_memory`, needs 98 s of one core, and had got 51 when the harness gave up after 300 s.
With half a core it ends in 173 s. It is unchanged, and will fail wherever it gets less than a third of a core.

## What was tried

| Option | Its own gain | Kept |
|---|---|---|
| Lint and build with sanitizers beside the tests, in the scheduler's idle class | Projected: from 57 minutes to 48. With both builds cached, from 40 to 34 | Yes |
| The simulator's oracle keeps the best k rows, and no longer sorts the whole base unless keys must be distinct | `LossesCostLittleMoreThanTheirShare` takes 23 s of CPU, not 34. Projected: the C++ tests take 57 core-minutes | Yes |
| Leave out `bugprone-reserved-identifier` and `modernize-use-using` | None: 4.8 s a file either way | No |
| Huge pages for clang-tidy's heap | None: 5.5 s a file, against 5.0 | No |
| Sanitizers at `-O1` | 14% of that build, or under a minute | No |
| Sanitizers at `-O0` | 55% of that build. But it would check other code than is shipped, and run more slowly | No |
| Start long tests first | Not tried. The idle class fills the cores that a stage's tail leaves | No |

A wrong guess: clang-tidy's own profile gives those two checks 79% of the time of all checks. But one cheap check alone takes 4.4 s. Whichever check comes first
pays for loading the precompiled header and for a map of every node's parents, system headers included. No option narrows that map. A plug-in could, but it
would need LLVM's headers in the environment.

A test that wakes takes its core from the idle class at once, so the tests with deadlines are not starved. The price is that a mistake in formatting is
reported only after the tests. `build/lint.log` shows it sooner. In return, a run now shows the failures of all stages.

On two cores the checks would need about 170 minutes, and no order of them helps.

**Measured afterwards.** A whole run took 37.6 minutes and 246 core-minutes on 8 cores, with the environment and most of the first build in place, and some other load. From a fresh clone that projects to about 48.
