# The transport: one-way frames over TLS with pre-shared keys (overruled in part by [moving bytes](moving-bytes.md))

The network may now have several threads.

## The problem

A worker may talk to a thousand peers from one core and 4 GiB, and every CPU-second that it spends on the
network is taken from scoring. A coordinator must handle about 2,000 small messages a second in under a quarter
of a core. Every call must be authenticated, and encrypted off loopback.

The starting design said gRPC. A trial of it before this code existed, without TLS, showed 310 to 390 kB kept for
each channel that had carried two 1 MB messages, so about 350 MB at 1,000 peers, and 106 to 126 CPU-us for a
64-byte call on the server, which is the coordinator's whole allowance. The protocol also needs nothing that gRPC
adds: every message may be lost or repeated, so there is no call to match with a reply.

## What was built

At first a 4-byte length and a protobuf, over OpenSSL on a non-blocking socket, on the node's own loop. The last
section says what has changed since.

- **Pre-shared keys, not certificates.** There is no authority to run and no host name to match, and TLS is cheap
  enough to have on loopback too, so the tests run the code that production runs. The caller's role and address
  are the key's identity, which the handshake authenticates. That removed the greeting frame planned at first.
- **OpenSSL directly, not asio's TLS stream.** Not measured: that stream keeps fixed buffers for each connection
  and writes one record for each system call.
- **The newest connection to a peer is the one used.** The usual tie-break by address would let a half-open
  connection to a dead process win over its successor's.
- **No acknowledgements.** A stuck peer's queue is dropped with its connection, and the protocol sends again.

## Figures

`transport_bench PEERS BYTES RATE` (bench/transport.cc): two processes on two cores of an AMD EPYC, on loopback.
The machine was overloaded throughout (load 28 to 50 on 32 cores) and runs differed by up to 2x, so these are the
ranges of three. The gRPC and plain TCP columns are from the earlier trial, without TLS, and not from the same hour.

| | This, with TLS | gRPC | Plain TCP |
|---|---|---|---|
| 64 bytes and an answer, CPU-us at the receiver | 45-68, from 1,000 peers | 106-126 | 30-35 |
| The same at 2,000 a second, share of a core | 8.5-13% | | |
| 256 KiB, CPU-s/GB, send / receive | 0.41-0.73 / 0.40-0.66 | | |
| 1 MB | 0.37-0.52 / 0.68-0.82 | 0.23-0.40 / 0.31-0.75 | 0.15-0.33 / 0.13-0.17 |
| 1 MB, from 1,000 peers in turn | 0.96-1.03 / 1.04-1.53 | | |
| 4 MB | 0.61-1.20 / 1.00-1.43 | 0.29-0.43 streamed, 0.9-1.1 unary / 0.36-0.62 | 0.20-0.27 / 0.16-0.28 |
| 32 MB | 0.68-1.15 / 1.94-2.31 | | |
| Receiver's memory for each peer, small messages | 24-38 kB | 17 kB | about 0 |
| The same after 1 MB messages | 43-45 kB | 310-390 kB | about 0 |
| Accepting a connection, CPU-us | 295-457 | | |

It wins on small messages and on memory after bulk traffic, which were the limits. For each byte it costs more than
gRPC without TLS, up to about twice. In a profile of 4 MB messages AES was 15% of both sides' samples and copying
in user space 28%: a message is serialised, encrypted, decrypted into a frame, and parsed out of it. Sending large
payloads beside the protobuf, not inside it, would save one copy on each side.

A real coordinator with 200 idle workers, answering 800 heartbeats a second, used 8% of a core. Its peak over a
job was 61 MB. Half of its time was in the kernel, and no function of ours stood out.

With the link down for 20 s, a worker dropped its connection after 8.7 s, and was registered again 0.2 s after the
link came back.

## Wrong guesses

**A large read-ahead buffer saves system calls, so it must be quicker.** It was slower. memmove was 32% of all
samples in the receiver alone, and 13% without the large buffer; our reading is that OpenSSL moves the rest of its
buffer to the front for every record. The first version is commit a9a093e, "Add the transport, the real runtime,
the client and the command line".

| Read-ahead buffer | Receiving 1 MB messages, CPU-s/GB, alternating |
|---|---|
| 112 KiB | 1.01, 0.87, 0.83 |
| 33 KiB | 0.68, 0.68, 0.59 |
| One record, OpenSSL's default (kept: within the noise of 33 KiB, and one setting fewer) | 0.68, 0.82, 0.70 |

**Large messages cost the same for each byte.** Above the allocator's threshold each frame is fresh memory. Asking
for huge pages took 32 MB messages from 1.91, 1.23, 1.65 to 0.73, 0.68, 1.15 CPU-s/GB to send, and from 2.82,
2.15, 2.50 to 2.31, 1.94, 2.14 to receive, where the parsed string still takes small pages. At 8 MB nothing changed.

**The first benchmark measured the transport.** It carried its payload in a `string` field, which protobuf checks
for UTF-8 on both sides. With a `bytes` field, 1 MB messages went from 0.97 / 1.59 to 0.51 / 0.88 CPU-s/GB.

**Both sides should demand a verified peer.** With that setting on the accepting side no message got through. It
belongs on the calling side alone, where it stops a callee from offering a certificate in place of the key.

## Bulk traffic among hundreds of peers

On 978 one-core machines a run shipped 1.35 TB and scored nothing. Reading the code showed three faults of the transport:
TLS shared a thread with the heartbeats, a small message waited behind every large one, and each peer had its own queue limit.

- **A thread of its own** encodes, encrypts and polls. A worker's other threads run at a niceness of 5.
- **Two lanes on one connection.** Frames go out in slices of 112 KiB, and one of up to 8 KiB may go between two slices.
  `TCP_NOTSENT_LOWAT` keeps what the kernel holds ahead of it to 256 KiB. A second connection would double the handshakes.
- **Large fields travel beside the protobuf.** Reflection moves each `bytes` field of 32 KiB or more out of the message, and the
  receiver decrypts into the string that it then moves back in. The protocol's code does not know.
- **One bound for all peers.** Alone, it would let the queues of dead peers crowd out the living, so those that have
  stalled for 2 s are dropped first.
- **The X25519 exchange stays.** It is part of 0.3 to 0.75 ms for a connection, so under a second for 1,000 peers.

CPU-s/GB from `transport_bench`, three alternating runs each, at a load near 80 on 32 cores. The new sender's figure includes
one copy that fills each message, since sending now consumes it; the old one sent the same message every time.

| Peers, message | Send, before | Send, after | Receive, before | Receive, after |
|---|---|---|---|---|
| 4, 10 kB | 1.62-2.28 | 1.75-2.37 | 1.63-2.28 | 1.74-2.37 |
| 4, 1 MB | 0.76-0.85 | 0.80-0.82 | 0.77-0.83 | 0.70-0.74 |
| 300, 1 MB | 0.63-0.81 | 0.69-0.75 | 0.91-0.96 | 0.57-0.73 |
| 4, 8 MB | 0.63-0.86 | 0.66-0.92 | 0.85-0.94 | 0.49-0.65 |

Receiving large messages is up to 40% cheaper, and the rest is within the noise, as are the handshake and 64-byte messages from
1,000 peers (30-38 us). The kernel now has 45% of the samples, OpenSSL 25% and copying 15%. The benchmark drives the transport
directly, so it leaves out the hop between threads. The delay of a heartbeat under bulk traffic was not timed.
