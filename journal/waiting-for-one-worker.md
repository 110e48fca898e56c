# No step waits for one worker

## The problem

On 285 real machines a training of 2.6 s once took 35 s, probably for one worker's links, and the early deal waited 29 s for the slowest of its chunks. The code showed four causes:

- A task that lacked one answer waited until an end of that link sat out: 23 to 28 s for a single link.
- A step of one task was hedged only after 10 s, and the early deal not before all chunks were read.
- No read was hedged while many workers were reading, which is when the sample, the queries and the early chunks end.
- A worker that did not reach its parent in the relay tree got each change of routes a heartbeat late.

## Options

| Option | Verdict |
|---|---|
| After a second of silence, a small question also goes through a third worker (`cluster/worker/calls`) | Kept. It needs no verdict, and a wrong guess costs one small answer |
| The same for tables' rows and tiles | Not built. The third worker has no memory planned for them, and congestion would feed itself |
| Keep every small product on two workers | Not built. The sample would be read twice, and a worker with half of its links would still miss both copies of a quarter. So a keeper that pauses still costs a silence limit |
| From 16 workers on, run a finding twice, and hedge the last awaited tasks after half a second and twice the usual time (`cluster/coordinator/leases`) | Kept. Among 256 workers on eight cores, with no fault, it read six stretches of the sample twice in one run of four, and one chunk in another |
| Report a link that has never worked after 2.5 s, in a fleet of any size | Kept |
| Deal from fewer chunks | Not built. On 60 machines the filling caught up 20 s after the deal, and a worse deal ships the base twice |

## Measured

`python -m bench.broken_links`, on four cores of a busy machine: three of 64 workers reach only half of the others, in a job of 3.3 to 3.9 s. Over five draws the delay
fell from 2.1-3.3 s to 1.8-3.0 s, and exactly those three sat out. The parts were not measured singly. Most are meant for single links among hundreds of
machines, where only unit tests show them.
