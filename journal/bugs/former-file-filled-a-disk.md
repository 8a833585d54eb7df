# After read errors on a full disk, deletions freed no space

- **Found by** an independent check of the operator's procedures. Seconds of `EIO` on a disk at 95% left it at 99% after half of the objects were deleted, and writes stayed refused.
- **Cause.** The fix in `read-errors-emptied-a-volume.md` keeps an unreadable file until it is merged or its successor is repaired. Both need space for a second copy, and deletions reach only the successor.
- **Fix.** On a full disk, the former file becomes the member again once it loads and can supply every shard of the successor. Repair and the sweep then remove the shards that were deleted meanwhile.
  A file that stays unreadable, or lacks a shard of its successor, is kept and still needs that space. That is deliberate: until a rebuild has finished, it may have the last copy of a chunk.
- **Found while fixing it.** If a read loaded the file just as `CreateMember` replaced it, the file passed for missing, and was truncated instead of renamed. The replacement is now refused.
- **Tests.** `restore_former_test.go` in `volumefile`.
