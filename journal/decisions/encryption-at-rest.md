# Names on storage disks, SSE-S3 and SSE-C

Object bytes were encrypted, but `grep` found every object key on a storage disk, and clients that require server-side encryption got 501.
All timings are from a heavily loaded host, so CPU per operation is the figure to trust.

## Object keys in shard headers

A header names its owner so that the sweeper can ask the right range. That needs the key itself, so a hash does not do.

| Option | Verdict |
|---|---|
| One derived key, nonce cut from the write ID | 96 of its 128 bits: about 2^-17 for a repeat among 2^40 writes. Rejected. |
| A second per-write key | Another AES key schedule and GHASH table per part. Opening, which pays for one, takes 2.2 to 2.7 µs. Rejected. |
| The part's own cipher, fixed nonce | Safe only while a write ID has one owner, but repair seals whatever an old header says. |
| The part's own cipher, a reserved chunk index and 64 random bits | **Chosen:** 0.34 to 0.36 µs, one allocation, 24 bytes per shard. |

The content ID and part number are authenticated too, because changing either makes a referenced chunk look reclaimable.
A header that fails authentication counts as *referenced*. "Undecided" looked sufficient, but the comparison of a stale member
drops undecided chunks. Keys are not padded, so their length shows.

**Old shards.** The member rewrite compares the sizes of the source and the copy, needs free space, and would rewrite every disk after an
upgrade without being asked. Instead repair seals each header that it writes. On a cluster of 1a5c041 with 5 storage nodes, draining each
disk in turn after `upgrade finalize` left no key in any file. Freed blocks still hold them, so the disk must be overwritten.

## Other ways to a storage disk

- **The witness file** held range boundaries, which are object keys. A witness answers before the system range serves, so it takes the
  cluster key from its own disk. Marks without an object key, and boots, stay plain: a lost `cluster-key` file then costs only what a damaged
  frame does. A node that knows no cluster version yet keeps the encoding of its file, and with no such file keeps named marks in memory.
- **The access log** is refused inside a data directory. The comparison is of paths; it follows no link. Other logs go to standard error.
- Read and found clean: contacts, state files, the spool (ephemeral key), the padding of batches and of the last data shard (both zeroed,
  which matters because pooled buffers have held plain text).

With both seals disabled, `TestDisksHoldNoContentNameOrSecret` names 12 member files and 4 witness files.

## Reporting SSE-S3

Only part records say whether bytes are of format 1, and an upload that spanned the first upgrade has both kinds. A flag in the version would
not cover existing data, and scanning up to 10,000 parts on each ranged read is too slow. So new upload IDs carry a bit, HEAD reads one part record,
and an older multipart version is scanned once per gateway. HEAD took 139 to 166 µs of cluster CPU against 131 to 169 before.

Every bucket reports `AES256`, as in today's S3. `BlockedEncryptionTypes` is implemented because a stolen access key can otherwise overwrite backups
under a key that only the thief has. New S3 buckets block SSE-C by default; ours do not, or every SSE-C client would need a setup step.

## SSE-C

Everything derives from an HMAC of the client's key under the cluster key, so a metadata disk does not even allow guessing a weak client key.

- **ETag:** a MAC of the MD5, the checksum and the object key. A random one would break resent parts and the body check of request tokens.
- **Checksums:** SDKs send a CRC by default, which confirms a guess, and is the content of a tiny object. They are XORed with a MAC. The range
  then cannot combine them, so the gateway reads the parts at Complete. S3 also asks for the key there only if the upload has a checksum.
- **Parts:** the first version read the upload for each part. That query scanned the part log: 2,900 to 3,270 µs per part against 400 to 460.
  It now skips the parts, and a gateway remembers its result; the two changes were measured only together.
- **TLS:** refusing plain HTTP does not unsend a key, but it makes the mistake visible. Requiring TLS at the gateway would exclude load balancers
  and `dev`, so `X-Forwarded-Proto: https` and loopback clients pass. A proxy that cannot add the header must use TLS to the gateway.
- **Wrong key:** no status was found in S3's documentation. ceph/s3-tests expects 400.

Cluster CPU per request on `dev`, three alternating runs:

| Request | SSE-S3 | SSE-C |
|---|---|---|
| PUT 4 KiB, µs | 527; 440; 468 | 483; 441; 481 |
| UploadPart 4 KiB, µs | 377; 376; 421 | 425; 410; 401 |
| GET 4 KiB, µs | 195; 186; 178 | 204; 179; 192 |
| HEAD, µs | 150; 145; 139 | 207; 183; 149 |
| PUT 32 MiB, ms | 269; 185; 233 | 209; 203; 205 |
| GET 32 MiB, ms | 92; 84; 82 | 88; 91; 88 |

## ceph/s3-tests

Of 122 encryption cases (without those named after SSE-KMS), 76 pass and 1 is skipped. The usual selection stays at 217 of 220.

| Failures | Cause |
|---|---|
| 35 copies | Their source or target is SSE-KMS |
| 3 and 2 | Bucket policies and POST forms are not implemented |
| `test_get_bucket_encryption_s3`, `test_delete_bucket_encryption_s3` | They expect 404 without a configuration. S3 documents a reset to SSE-S3, and 404 would tell auditors that the bucket is unencrypted. |
| 3 of `test_copy_part_enc` | They expect a Complete without the key to fail. S3 documents the key as needed only with a checksum algorithm. |
