# A slow PUT kept a revoked exemption from the minimum retention

**Found.** An independent tester. A PUT without lock headers lost `write-bucket-config` during its body, and got the bucket's `GOVERNANCE` default of one day in spite of a minimum of 30.

**Cause.** [The check before a commit](revoked-key-finishes-its-upload.md) refused a lost exemption only if the request named a retention. A later fix let the exemption also decide whether a default is raised to the minimum.

**Fix.** A write that has lost its exemption is also refused if its bucket has a minimum. Its retry is bounded, and succeeds.

**Cost.** One lookup of the bucket, only after such a loss.

**Test.** `TestUploadKeepsNoRevokedExemptionFromTheMinimum`.
