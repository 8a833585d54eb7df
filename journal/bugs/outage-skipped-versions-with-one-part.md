# An outage of the source made an import skip versions with one part

- **Found by** an independent tester of [the fix for unique ETags](import-mishandled-unique-etags.md).
- **Symptom.** A Rangestore source refused all requests for 5 s during `import finish --accept-skipped`. The bucket accepted writes without any of the 40 new versions whose ETag ended in `-1`. Plain PUTs survived that outage.
- **Cause.** Every failure of the HeadObject that counts the parts became a skip, without the copy's check of the bucket. A 404 gave the count 1, which a later copy could have stored.
- **Fix.** Only a version that is gone or has SSE-C is left out, and only if a request for the bucket then succeeds. Any other failure blocks the pass, which retries. A version that `import skip` names is not counted.
- **Cost.** One version whose HeadObject keeps failing blocks the pass until it is given up.
- **Test.** `TestImportSkipsNoVersionWhosePartsItCannotCount`.
