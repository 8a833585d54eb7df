# A copy ignored its metadata, and a completion a part's checksum

**Found.** An independent tester. A CopyObject with `x-amz-meta-*` or `x-amz-tagging` and no directive got 200 and the source's values. A completion without its SSE-C key accepted a wrong SHA256 for a part that had been sent without a checksum.

**Causes.** The copy followed S3, against the manual's rule that a request is honored or refused. The completion dropped the listed checksums because "the ETags cover them", which holds only for a part that has one.

**Fix.** The copy gets 501 for a header or tag that it would lack. It may repeat those of its source, and `Content-Type` and `Cache-Control`, which libraries add, stay ignored. An explicit `COPY` directive was [exempted later](rclone-cannot-move-objects-of-other-clients.md). The completion reads the parts, and refuses a listed checksum unless the part was stored with one of that length.

**Cost.** Such a completion makes one more query for each 1,000 parts.

**Left.** Without the key, a listed value that differs from the one with which the part was uploaded goes unnoticed; the manual says so. Comparing it needs a stored digest of the plaintext, which SSE-C forbids. Requiring the key would refuse the default requests of the SDK for Go, which S3 accepts.

**Tests.** `TestCopyRefusesAttributesThatItWouldNotStore` and `TestCompletionWithoutTheCustomerKeyRefusesAChecksumThatNoPartHas`.
