# The SDK dropped an endpoint that the AWS tools honour

**How it showed.** `nearjoin s3-settings` gave no endpoint, so requests would have gone to Amazon. It took a stray line, a key in capitals, `key: value`,
CR line ends, a quoted profile, a `~` in the file's path, or an endpoint in the credentials file.

**Cause.** The SDK's parser is stricter than the tools', and reports nothing.

**Fix.** If the SDK finds no endpoint, each line that mentions one must be shown to be for something else. A copy of the file, in memory, has a well-formed setting
in place of that line, and the SDK's own parser reads the copy. If the setting turns up in the active profile, or nowhere, all use of S3 is refused. Python asks the program, so it is refused too.

| Not chosen | Why |
|---|---|
| A parser like the tools' | [Two parsers have disagreed before](python-had-other-s3-settings.md) |
| Refusing any mention | Many files have Amazon in one profile, and MinIO in another |
| Comparing the mentions with the endpoints that the SDK read | By count, it refuses a profile with one for `s3` and one for `s3api`. By value, another profile with the same URL hides a lost one |

**Tests.** `tests/e2e/s3/test_aws_files.py`, which sends no request even if the guard fails.
