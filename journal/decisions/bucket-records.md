# Bucket records without their lifecycle

## Problem

A valid lifecycle configuration has up to 4 MB. It was part of the one record of a bucket, so every lookup decoded it, a page of ListBuckets held
up to 1,000 of them, and each bucket change stored another copy as its outcome for 25 to 50 hours. Each GET decoded the range's copy too.

## Options

| Option | Verdict |
|---|---|
| A lower limit on the configuration | Refuses what S3 and earlier releases accept. |
| Strip the rules from responses | Fixes the message size, but a page still reads gigabytes. |
| Move the rules to a new record at the upgrade | One batch as large as all configurations, or a resumable migration. |
| **Add a header record, and leave the rules where they are** | Chosen for the system range. The first command of format 2 writes the headers, one small batch. |
| **One record for each rule** | Chosen for object ranges. One large record would share an SSTable block with the small one that every request reads. A record of format 1 is read without decoding its rules. |

Prefix, marker and the bucket names of a key's grants go to the range, so a page reads what it returns.

## Numbers

30 buckets with 1,000 rules and 3.8 MB each; 3 metadata and 3 storage nodes on a shared, loaded machine; medians of 100 requests from one
Python client (ListBuckets: of 20, and 1 before); one run.

| | 083dc37 | Its directories after the upgrade | New cluster |
|---|---|---|---|
| HeadBucket without rules | 2.3 ms | 1.9 ms | 1.5 ms |
| HeadBucket with rules | 19 ms | 1.7 ms | 1.8 ms |
| HeadObject with rules | 7.4 ms | 2.1 ms | 2.3 ms |
| ListBuckets | 503 after 30 s | 1.3 ms | 2.1 ms |
| `range list` | Fails | Works | Works |

Storing such configurations, 16 at a time, took metadata nodes to a peak of 1.2 GiB after 70 buckets and 1.3 GiB after 210, near their Go memory limit. Another client had no
error meanwhile, and its slowest request took 0.65 s. Each configuration still passes through the logs of the system range and of the bucket's ranges.

## Other inputs that reached a limit

- The `ETag` of a DeleteObjects entry could be 4 MiB of commas, which doubles as a list in a command. It now has a limit.
- A change of a bucket with a 32 KiB name stored that name in its outcome. Invalid names no longer reach the controller.
