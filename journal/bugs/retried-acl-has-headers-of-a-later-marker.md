# A retried PutObjectAcl had the headers of a later delete marker

- **Found by** an independent tester, who compared the headers of every retry with those of its first attempt.
- **Symptom.** After the key was deleted, the retry got its recorded `200`, but with `x-amz-delete-marker: true` and the marker's version ID.
- **Cause.** Each attempt reads the version, and a failed read added its headers to the response. The recorded outcome replaced only the error.
- **Fix.** This call reads the version without adding headers.
- **Cost.** A PutObjectAcl that fails on a delete marker no longer names that marker, like PutObjectTagging.
- **Test.** `TestRetryOfAnObjectACLHasNoHeadersOfALaterDeleteMarker`.
