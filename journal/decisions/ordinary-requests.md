# Ordinary requests that were refused

## Problem

The router refuses every header and operation that it does not know, so that no request is half honored. Real clients send
things that request nothing, and failed on that rule: the SDK for Java 1 repeats response headers in a copy, ClickHouse adds the
SSE-C headers to listings, Terraform sets the public access block that the bucket already reports, and WAL-G names `STANDARD_IA`.

## Rules chosen

| Kind | Rule | Rejected |
|---|---|---|
| Response-only headers | Ignored in operations that take object metadata | Ignoring them everywhere: a GET or DELETE with `x-amz-version-id` as a header would silently act on another version |
| SSE-C headers | Ignored, and not parsed, where the operation does not list them | Validating them there: a listing over HTTP would fail for a key that it never uses |
| Fixed features | A Put succeeds if its document equals the reported one, apart from order, case and white space | A parser for each feature: 7 parsers that store nothing |
| Unimplemented operations | The 501 precedes an authentication error | Adding each client's signing variant (`mc` signs repeated parameters unsorted) for operations that would be refused anyway |
| Storage class | An enum in the attributes | A stored header: listings would have to scan headers, and the head record has none |

The head record had one byte for the checksum kind, always below 128. It is now a varint with the class in the higher bits, so old
records are unchanged and a `STANDARD` object costs nothing.

DeletePublicAccessBlock and DeleteBucketOwnershipControls first stayed 501, because the state that they ask for does not hold afterward. A run of
OpenTofu showed that `destroy` then fails. It also polls until the GET answers 404, so a bare 204 would not do: the bucket records the removal, and only the report changes.

## The default CRC64NVME

A completion may name the object's CRC64NVME although nothing announced it. The options were to read the parts back during the
completion (200 GB under a request that cannot send a keep-alive), or to store 8 bytes with each part that has no checksum. The second
was chosen. Current SDKs send a checksum with every part, so it costs them nothing.

The first version also returned that checksum from UploadPart, as S3 does. The test that compares uploads with and without SSE-C failed,
and showed the risk: clients copy every returned checksum into the completion, which with SSE-C then needs the key. The default is now hidden,
and SSE-C parts get none, because their stored MD5 is a MAC that covers the checksum, and a retry across releases would no longer match.

## SHA512 with SSE-C

The checksum of an SSE-C object is masked with one HMAC-SHA256. `subtle.XORBytes` stops at the shorter input, so half of a SHA512 would have been
stored in the clear, which is enough to confirm a guessed content. The mask is now extended. Its first 32 bytes are unchanged.

## The consumed ETag and the SDK for Java 2

No form was found. The SDK accepts the MD5, no ETag, or a response that names SSE-C or SSE-KMS.

- The MD5 breaks the promise that one writer wins against an ETag.
- The MD5 in another letter case passes the SDK, but has few variants for some digests, and conditions ignore case.
- Without an ETag, the caller's next `ifMatch(null)` is an unconditional write. That is worse than an exception.
- Naming SSE-KMS is a false answer.

It is a stated limit in docs/use/clients.md.
