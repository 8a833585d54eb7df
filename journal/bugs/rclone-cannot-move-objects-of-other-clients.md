# rclone could not copy or move the objects of other clients

**Found.** An independent tester of [the fix for ignored copy attributes](copy-and-completion-ignore-request-elements.md), before any release had it. `rclone copyto`, `moveto` and `--backup-dir` got 501 for an object that rclone had not written.

**Cause.** rclone sends the directive `COPY` together with `x-amz-meta-mtime`, which it derives from `Last-Modified` if the source lacks it. The fix refused any header that differed from the source's. rclone's own objects have an equal one, and so passed.

**Fix.** An explicit `COPY` asks for the source's metadata or tags, so the request is honored and its own are ignored, as in S3. Without a directive the copy still gets 501. The existing test had expected 501 with `COPY` too; that case now has the directive of the other kind.

**Rejected.** Exempting `x-amz-meta-mtime` by name fixes one header of one client.

**Test.** `TestCopyDirectiveOverridesTheAttributesOfTheRequest`.
