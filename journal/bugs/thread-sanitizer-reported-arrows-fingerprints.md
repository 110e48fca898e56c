# `make sanitize` failed on fingerprints that Arrow caches

**Found by** `make sanitize`: ThreadSanitizer gave 34 reports under `Concatenate`.

**How it showed.** Each was a write through `stringbuf::str`, and a later read of that string by another thread: 20 in a comparison, and 14 in a copy into another stream.

**Cause.** It is no race. `ConcatenateRecordBatches` calls `Schema::Equals`, which compares the schemas' fingerprints. The first caller builds one in a stream, from those of
the fields, and publishes it by compare-and-swap. Later callers load it atomically, and nobody changes it. The library is not instrumented, so the sanitizer sees its calls of `memcpy`
and `memcmp`, but not the atomic between them. The evidence:

- Arrow's `type.cc` and `type.h` say so, and `LoadFingerprintSlow` in the library that we link has the `lock cmpxchg`.
- The reads were at `libarrow.so.2500+0x36a9b9`, in the string comparison that `Schema::Equals` calls there. `Schema::ComputeFingerprint` has the stream.
- A program with none of our code gives the same report at the same address. Its two threads only call `Equals` on two constant schemas, 100 ms apart.

The suppression of `LoadFingerprintSlow` did not match. Of a library's frames, a report has only the one that called the C library.

**Fix.** No suppression was added for it, since the only names in these stacks are those of `std::string` and our own, and either would hide races of ours. `Concatenate` already compared
field by field when it had a pool. Now it always does, and Arrow joins only the columns.

The next run had three other reports, of `ctype<char>::narrow` under two threads that compiled their first regex. The C++ library caches each character there without a lock, and every writer stores the
same byte. The suppression names that one object, `ctype_c`. A small program gives five such reports without it and none with it, and a race on a variable of its own is still reported.

**Test.** The ThreadSanitizer half of `make sanitize`, on three cores of a loaded machine. Before the fix, its 152 end-to-end tests gave one of these reports. After it, two runs of those and of four seeds gave none,
and the second had no report at all.

In that second run, seed 2 broke *an older job never replaces a newer*. A command that had a socket open at least 0.5 s before another began was stamped 2.1 s after that one. Its stamp was the leader's own reading of
the request's age, so the request seems to have taken 4 s from the client to the leader's loop. Admissions took as long just then. That was not confirmed. The seed passed in the first run, and alone.

**Cost.** None seen. An exact join of 20,000 by 300,000 rows with text ids, under `--force-scratch`, took 2.17, 2.18 and 2.04 s. Just before the change it took 2.37, 2.10 and 2.32 s, and at `fbaab8e` 2.52, 2.14 and 2.15 s, all with one digest.

**Left.** Two nested types that are equal but not the same object are still compared by fingerprint. The small program shows that report too, in `arrow::TypeEquals`. No run of nearjoin has.
