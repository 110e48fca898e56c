# The cost of moving a byte

## The problem

On eight workers of one thread, 42% of an APPROX join's CPU went to other things than its arithmetic, and 55% with its rows on scratch. One network thread
also held a large worker to 1.7 GB/s. Figures are core-nanoseconds for each byte, on a Xeon whose 32 cores had a load of 60 to 200. Whole joins differed by
20% from run to run there, so most gains are read from profiles, counts and benchmarks.

One pass over bytes that have left the second-level cache costs 0.11 to 0.15 ns, whatever it does with them. A row made about eight such passes between the
reader's chunk and the holder's slot. So the number of passes mattered more than the speed of any.

## Several network threads

| Option | Verdict |
|---|---|
| A transport for each thread, with peers dealt among them | Not built. A caller is known only after its handshake, so its socket would have to move, and a few busy peers could share a thread |
| One loop, with a strand for each connection | Kept. Any thread serves any peer. One peer still gets only one thread's rate |
| Unsealing on the node's loop | Left to workers of one thread, and to small answers. At 0.35 ns it would have been the next limit |

At a load of 40, `transport_bench 19 1000000 0 7` moved 8.9 to 12.5 GB/s into one node, and with large answers 7.7 to 13.6 out of it, in three runs each. The old transport
moved 2.0 to 2.2. In a busier spell the seven threads got only 1.6 to 3.3 cores together, and moved 3.0 to 5.2 GB/s.

A thread that waits for a slow loop used to stop the clock of silence by not ticking. With several, the others would tick on, and the peer that it holds up
would seem silent. So a tick now waits for the receiver.

## Each change's gain

| Change | Before | After | Measure |
|---|---|---|---|
| XXH3 with wide vectors | 0.076; 0.052 | 0.034; 0.031 | Blocks of 1 KiB; of 128 KiB, in the cache. On cold bytes it gained almost nothing |
| Huge pages for a one-thread worker's slots | 1.67M | 0.64M | Page faults of 320k x 4M x 256. Their share fell from 7.5% to 4.9% |
| One `recv` for up to 16 records, and TLS buffers kept for a turn | 0.54; 0.45 | 0.50; 0.42 | Sending; receiving messages of 1 MB, in one run. Three later ones showed no gain in receiving |
| Exponents in two bits, and four more if rare | 0.880 | 0.850 | Packed size of normal floats. The entropy allows 0.83 |
| Gathering, packing and summing in segments of 64 KiB | 1.02 | 0.70-0.77 | Samples in selecting, sealing, unsealing and sorting, over those of the network thread, in two runs. That is 0.3 ns |
| Answers carry the acknowledgement | 357,000 | 317,000 | Packets of a join on 48 workers with an MTU of 60,000, of which 201,000 had data. One run each, and none on real machines |
| The resident size is read from an open file | 3.6% | Under 1.3% | The trimming thread's share of that join |

The denser exponents cost 0.03 ns more with AVX-512 VBMI2, and 0.09 without, for both ends together. They pay where a shipped byte costs over 1 to 3 ns.
It costs 1 on loopback, and about 20 through the tunnels of the real machines.

## Small pieces

In the full job a stripe takes about 30 rows of each chunk. To find them, a reader decoded an Arrow page of 680 ids and keys. `exchange_bench` has that shape.
Columns of plain numbers now lie on scratch as records, slices are joined as bytes, and vectors skip one copy to the disk and one from it. Two runs each, in turn:

| | Keep | Select | Seal | Unseal | Sort | Hold | Load | All |
|---|---|---|---|---|---|---|---|---|
| Before | 0.61-0.62 | 0.75-0.81 | 0.17-0.19 | 0.23 | 0.32-0.34 | 0.54-0.56 | 0.29-0.31 | 2.9-3.1 |
| After | 0.54 | 0.32-0.33 | 0.15-0.16 | 0.23 | 0.25-0.27 | 0.38-0.39 | 0.22-0.24 | 2.1-2.2 |

String ids still lie in pages. Answers of this size stay in the cache anyway, so segments gain nothing for them, and may cost 0.03 ns.

## What gained nothing

One run each, of the joins above.

| Trial | Result |
|---|---|
| Writes of 448 KiB, not 112 | As many packets and context switches |
| `SCHED_BATCH` for the working threads | 432,000 context switches, not 440,000 |
| No fast bins in malloc | Its share was 8.3%, not 9.0%, on 48 workers |
| One arena, trimmed only above an eighth of the memory | 45% fewer page faults on scratch, an estimated 0.15 ns, and 8% in memory. Not worth the risk to `--memory` |
| A timer for each connection, to delay its acknowledgements | About as few packets as with the transport's tick, which needs no further wake-up |

A handshake still takes 0.3 to 0.5 ms at each end. Most of it is X25519 and OpenSSL's key schedule, and without the first, a leaked key would open recorded
traffic. An idle connection takes 35 kB, and a small message with its answer 18 to 23 us at the node, as before.

## Whole joins

APPROX on eight workers of one thread, on four cores at a load of 40 to 50, in three runs in turn. The new figures include the new layouts and the quicker assignment.
Both miss their targets, of 0.5 and 0.56 times the old figure.

| Job | `17d5bdc` | With these changes | Shipped, over the input |
|---|---|---|---|
| 320k x 4M x 256 | 11.3-12.8 | 7.8-8.1 | 1.03, not 1.66 |
| 200k x 2.5M x 256, all on scratch | 13.8-14.4 | 12.3-12.8 | 1.07, not 1.28 |

## What is left

| Part | ns | What would shorten it |
|---|---|---|
| The network thread | 1.0, of which sockets 0.4 and AES 0.2 | Our own TLS records would spare three copies, an estimated 0.35 ns. They stay with OpenSSL |
| Page faults | 0.4 | Half is the zeroing of huge pages that hold rows |
| Joining the pieces of a slot | 0.15 | Unpacking straight into the slot. The checksum would need a pass of its own again, which costs as much |
| Calls to scratch, where it is used | 1.2 | Fewer writes: each row goes to a disk twice |
| Reading and decoding | 0.3 | Reading plain pages straight into their place |
