# Two groups that could not reach each other held up a job for 25 to 49 s

**Found by** an independent test of the fix to [blame for slow links](sound-workers-blamed-for-links.md), which had caused it.

**Cause.** Both ends of such a link reach most other workers, so it got the 20 s of a congested one. Each link that the job came to need later got them anew.
So did a link between two workers that had both sat out for their links before, whenever they returned.

**Fix.** After its check, a worker reports how many peers are silent, provided that most answer and that no answer in the last 20 s took over a second. If both ends
report some, and one reports several, the link is cut and not congested, and one end sits out at once. A link between two workers that were both cut off needs no new wait.

**Tests.** `CrewTest.LinksThatAreCutBetweenGroupsAreNotGivenTheTimeOfCongestedOnes`, `ALinkBetweenTwoThatWereBothCutOffNeedsNoSecondWait`, and
`PeersTest.CallsSilentLinksCutOnlyIfMostPeersAnswerAndNoneIsLate`. Sixteen real workers on links of 1 MB/s still all take part.

**Cost.** Seconds for small jobs on 16 real workers, of which four cannot reach four others. The builds ran one after another, on five cores of a busy machine.

| Build | APPROX | Index | One copy of 16 stripes |
|---|---|---|---|
| `fbaab8e` | 9 | 9 | 6 |
| Before | 29, 36 | 41, 29 | 25 |
| Now | 16, 16 | 23, 13 | 11 |

The rest is the check itself, which takes 5 s for each link that comes to light later, and keeps sound workers from being named. A single broken link still gets 20 s.

**What remained.** That is 11 to 23 s against the 6 to 9 s of `fbaab8e`, which named sound workers in return. In the simulator, a job of 3 s takes 11 to 30 s
over eight seeds and two layouts. [The model of health](../health-model.md) later brought one of those runs to 6 s: `Simulator.SplitRacksHoldUpAJobOnlyForSeconds`.
