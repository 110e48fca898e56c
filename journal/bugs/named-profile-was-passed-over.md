Overruled in part by [one identity for a job](../one-identity.md): keys with colons, indents or spaces are now read.

# Requests were anonymous although a profile was named

**Found by** an independent test of S3 settings.

**How it showed.** `AWS_PROFILE` was mistyped or had a space, or its keys were indented or written with colons. Requests were then anonymous, or signed by a later source.

**Cause.** A profile counted as a named source only if it had a process or a role.

**Fix.** It also counts if it has a key, or if it is not `default` and cannot be found. Without keys from it nothing is sent, and the hint names `AWS_PROFILE`.

**Test.** `test_nothing_stands_in_for_a_named_profile`.

**Cost.** A machine with a role and such a profile no longer falls back on its role.

**Left.** The SDK finds no `default` profile in a file with colons, and nothing names one, so that still counts as no source.
`tests/known_issues/test_default_profile.py` shows it.

**An independent test of that fix** showed that a `credential_process` in the credentials file did not count as named, and lost to upper-case keys in the config file. Both files now
count for each setting: see `test_nothing_stands_in_for_a_process_in_the_credentials_file` and `test_such_a_process_comes_before_the_config_files_keys`. Keys with colons are
still passed over if the config file has a section for their profile.
