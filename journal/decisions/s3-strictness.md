# What the S3 API refuses, and where it follows AWS against first instinct

## Problem

S3 selects operations and options by query parameters and headers. A store that ignores one it does not know can
overwrite an object on `PUT ?acl`, store an image without the lock that was asked for, or apply a lifecycle rule to
the whole bucket because its filter had a typing error.

## Options

1. A list of known unsupported features, with everything else ignored. It is wrong on the day AWS adds a feature;
   the current API model already has lock fields that older lists lack.
2. A list of what each operation implements, with 501 for everything else. The risk is a client that sends a
   harmless header that is not on the list.

We chose the second, for query parameters, `x-amz-*` headers and XML elements alike. With the harmless headers that
we knew of on the list, the AWS CLI, boto3, rclone, restic, s3cmd and s5cmd all passed their first run, over HTTP and
HTTPS. Veeam, kopia and the CRT transfer client are untested.

## Signature Version 2

boto3 presigns with version 2 by default, so refusing it breaks the most common way to make a URL. Version 2 signs
only a fixed list of query parameters, and `legal-hold` and `retention` are not in botocore's list. Following it would let the holder of
an upload URL append `?legal-hold` and act with the signer's other rights. We count every parameter as signed. A
second look showed that it also signs decoded text, so two parameters can be merged into one by encoding the
separator, which drops a `versionId` or a lock header. Such values are refused.

## ceph/s3-tests

The first run of 220 selected tests (commit 8f0ae7b of the suite) had 5 failures and 9 teardown errors.

| Cause | Tests | Decision |
|---|---|---|
| DeleteBucket refused a bucket that held only open uploads | 8 teardowns | The gateway now aborts them first. A range with an upload still refuses to freeze |
| Complete lists a resent part twice | 1 | Accepted; the last entry counts and is checked against the stored part |
| An `If-Match` write wins twice against the ETag of repeated content | 1 | Kept failing: at most one writer wins against an ETag |
| A version is deleted at the instant its retention ends | 1 teardown | Kept failing: expiry waits for a committed time sample, and the lock starts from a signed date in whole seconds |
| UTF-8 metadata is expected back in Latin-1 | 1 | Kept failing: converting would corrupt the value for clients that are not written in Python |
| botocore failed before sending | 2 | Not the server: botocore signs with `awscrt` if that is installed, as it is beside the AWS CLI |

After these changes 217 pass. Five measured locks ended 1.0 to 2.1 s after their dates.

## Unknown query parameters

Refusing every unknown parameter broke `mc` (`?metadata=true`, `?withUpdatedAt=true`) and presigned URLs with an application's own parameter. Ignoring all
of them would turn `PUT /key?newSubresource` into an overwrite. Now a parameter is refused if S3 defines it, in any letter case, or if it has no value and
the request names no subresource. Running the real `mc` found one more form that no list had: `x-amz-tagging-directive` on a GET.

## Checksum algorithms in listings

ListObjects reads only head records, which had no checksum. A lookup of each version would add a read to every entry, so heads have one more byte from
cluster version 3, and older objects list without the optional elements. ListObjectVersions skips through the details without allocating.
