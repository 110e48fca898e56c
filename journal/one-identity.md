# One identity for a job (overruled in part: [each node checks the encryption](bugs/a-clusters-nodes-ignored-a-catalogs-encryption.md))

## The problem

A server that notes the key of each request showed jobs signed by someone else than the user had named, or by nobody:

- A profile's keys with colons, a key without its secret, or a login without a token gave way to the next source.
- Keys in the environment came before a catalog's profile, and `AWS_DEFAULT_REGION` before its region.
- A catalog's role and encryption were ignored.
- Python's own reads used Arrow's search for keys, which falls through in the same ways.

Three earlier fixes had each taught the program one more spelling that the AWS SDK overlooks.

## The cause

The program asked the SDK whether a profile names a source. But the SDK drops a whole file for one line that it cannot
parse, so it answered "no" in just the cases that mattered.

## The options

| Option | Outcome |
|---|---|
| Refuse each spelling that the SDK overlooks | Not built. Finding them takes a parser too, and files that the AWS tools read would be refused |
| Read the profile as the AWS tools do, to learn what it names | Chosen: `store/s3_profile`. It also gives plain keys, and replaces the code for upper case |
| Walk the SDK's chain as far as the first named source | Built, and removed. An independent test showed that the chain takes plain keys before a process, SSO or a web identity. One function now picks a single source, in the order of the AWS tools |
| Let Arrow find its keys unless it is known to miss them | Removed, since that list was never complete. Python now gets the program's keys whenever a source is named. They are not renewed during one read, which then fails as a passing fault |
| One identity for each table | Not built. It needs a client for each prefix on every node, and secrets in a job's records |
| Refuse all jobs whose tables differ in their keys | Not built. A REST catalog makes keys for each table, so no two of its tables could be joined. Only keys and profiles that a user gave a catalog cause a refusal |

A cluster's nodes write by their own settings, which a client cannot see. So a catalog's encryption is refused there,
unless the client's environment confirms it. Sending it with the job would be better, and needs settings for each URL.

## One list of passing faults

Python had its own pattern for Arrow's errors, which lacked an expired token and KMS. It now only takes an error apart,
and asks the program with `s3-fault`, at the cost of one process for each error. Arrow opens an object with a HEAD,
whose reply has no code. A bare 400 counts as passing, since Amazon sends it for both of those. A bare 403 stays
lasting, although MinIO sends it for an expired token too.
