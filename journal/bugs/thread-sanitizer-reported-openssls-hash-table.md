# ThreadSanitizer reported a race in OpenSSL's hash table

**Found by** `make sanitize`, with six reports in `ossl_ht_get` under `Connection::Receive`.

**How it showed.** When several threads make their first handshakes, one's `memcmp` in `ossl_ht_get` reads what another's `memcpy` in
`ossl_ht_insert` wrote, with no common lock.

**Why it is no race.** In `crypto/hashtable/hashtable.c`, `alloc_new_value` copies the key into a new entry, and only then does
`ossl_rcu_assign_ptr` publish it. A reader reaches the entry only through `ossl_rcu_deref`. With POSIX threads, those two are a store with
release and a load with acquire, so the copy happens before the comparison. ThreadSanitizer intercepts `memcpy` and `memcmp`, but cannot
see the atomics of a library that is not instrumented. We read OpenSSL's commit `00cdeaaf`, and run its release 3.6.5.

**Fix.** One suppression, for that function alone. It calls none of nearjoin's code.

**Test.** Six transports on eight threads called each other under ThreadSanitizer, in a program made for the purpose. Of 200 runs, 18 gave
this report and none gave another. With the suppression, none of 200 gave any.

**Cost.** None.
