# The response to a long copy

## Problem

A copy sent status 200 after 3 s, and white space until its outcome, as S3 does. That gave three wrong answers:

- A later failure was an `Error` document under status 200. A client that decodes it as the result, or reads only the status, sees a success.
- SDKs read the version ID only from `x-amz-version-id`, and the commit assigns it, so a copy of 4 s had none.
- A retry that waited for the first attempt sent the source version that it had found itself, and then the first attempt's outcome.

## Options

| Option | Judgement |
|---|---|
| Never send the header early | Always right, but a copy that exceeds the read timeout never succeeds for a client without a request token. Not built |
| Assign the version ID before the commit | Versions of a key are ordered by commit, and the ID is that order. Not built |
| Repeat a 1xx response, or send the header slowly | Depends on each client and proxy, and does not reset a timeout for the whole header. Not built |
| Send the header after 25 s, and abort on a later failure | Chosen. Common read timeouts are 30 and 60 s |

After 25 s the version IDs are in the result document, and in the headers of a retry.

The abort sends no `Error` document first, because a streaming decoder would return before it saw the abort. With HTTP/1.0
the body ends with the connection, so a FIN would complete it. The socket therefore has a zero `SO_LINGER` from the header until the last byte,
which also turns a crash of the gateway into a reset.

The first idea for the source version was to withhold it only from an attempt that waits. But a claim can expire, so its holder can lose too. The early
header has it only if the request names the version or has no token.

## Reads of a deleted bucket

A download or copy loads part records in pages, and resolved the bucket's name for each. It now keeps the range key of its first lookup, and a range returns the parts
of a content ID whatever the state of the bucket. Either half alone fails: the name may belong to a new bucket, and the old ID was refused.
