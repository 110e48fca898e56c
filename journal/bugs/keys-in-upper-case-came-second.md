# Keys in upper case in the credentials file lost to those in the config file (overruled by [one identity](../one-identity.md))

**Found by** an independent test of S3 settings.

**How it showed.** With `AWS_ACCESS_KEY_ID` in the credentials file and `aws_access_key_id` in the config file, a job signed with the latter.

**Cause.** The SDK reads only lower case, and [our source for upper case](pythons-reads-from-s3.md) came after the SDK's, which reads both files.

**Fix.** Ours comes first unless the profile has a role, and stops at the first file that has keys in either case.

**Test.** `test_the_credentials_file_comes_first_in_either_case`.

**Cost.** None.
