# Deletions freed no space on full disks, or beside a dead member

- **Found by** an independent check of the storage tier, which also reproduced two limits that this journal had listed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside a dead member, half of the deleted bytes stayed on the live disks | The first page of garbage failed, and the volume's backoff refused all later pages of every pass | A volume that a pass has tried gets all its pages, with a timeout of 250 ms | `TestLiveMembersGetAllDeletionsBesideADeadOne` |
| A rewrite that lacked space, or met damage, was never tried again | Nothing set the garbage flag again | The member waits for that much space, or for its repair | `TestRewriteRunsOnceTheDiskHasSpace` |
| Scattered small deletions freed nothing on a full disk | A rewrite needs space for all remaining shards | The member is compacted in place, with the records that repair writes use | `TestScatteredDeletionsFreeSpaceWithoutRoomForARewrite` |
| Empty objects filled the archive's reserve, so no deletion could be archived | Only chunks were refused at 95% | Gateways then also refuse empty objects and parts, new uploads and tags | `TestFullStorageDisksRefuseWritesWithoutBytes` |

- **Cost.** Beside a dead member, its whole backlog is sent to the live ones again every 30 s.
- **Remains.** Delete markers, locks and completions are never refused, and also enlarge the archive.
