# A stray line in the AWS config file hides its endpoint (open)

**Found by** restoring a test case that had been dropped. That case had only shown that Python's own reader skipped such lines.

**How it showed.** With a line that is no heading, setting or comment, before or within the profile, `nearjoin s3-settings` gives no endpoint. Requests would then go to Amazon's servers.

**Cause.** The SDK's parser stops at that line, drops the profile that it was reading, and reports no error to its caller.

**Why it is open.** To notice it, nearjoin would need a second parser that agrees with the SDK's, and [two parsers have disagreed before](python-had-other-s3-settings.md).
A refusal would also stop users whose file is broken and unused. No fix was tried.

**Tests.** `tests/known_issues/test_aws_config.py`. `test_an_endpoint_in_the_config_file` has the rest of the dropped case again: `[ profile  default ]`, and a stray line in a later profile.
