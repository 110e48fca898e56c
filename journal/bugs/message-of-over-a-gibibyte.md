# A message of over 1 GiB hung its job

**Found by** an independent test at the limits.

**How it showed.** On workers of 48 GiB, a base row with a `--distinct-on` key of 1.5 MB was every query's neighbour. The holder logged "dropped a message",
and the owner asked again, without end.

**Cause.** The transport dropped any frame over 1 GiB and told nobody, while the plan's bounds on a tile's answer grow with the memory.

**Fix.** A node's frames have no greatest size. They already travel in slices of 112 KiB, between which small messages pass, and both ends must hold the
whole answer anyway. So a second way to cut them would have bounded nothing. A part's length now has 48 bits, in room that the header had spare. A client's
limit stays.

**Test.** `ANodesFrameOfOverAGibibyteArrives` in `tests/net/transport_test.cc`, and `APartsLengthHasOver32Bits` in `tests/net/frames_test.cc`.

**Left.** Protocol Buffers cannot encode over 2 GiB of a message outside its large fields of bytes. Rows, ids and values are all such fields.
