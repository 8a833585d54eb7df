# A restored disk was not searched while a recorded member was absent

- **Found by** an independent check of drains, on real processes. A failed disk's slot was rebuilt from an old image while the third member was absent. After the disk's return, 4 to 11 of 20 objects stayed unreadable.
- **Cause.** Former members of a degraded volume were searched only if a repair had skipped chunks, and no online member listed these.
- **Fix.** The former member on an uncompared disk is copied back also then. It is kept until all recorded members answer.
- **Cost.** The search repeats every 10 s while the member is absent. It needs a repair at cluster version 4.
- **Tests.** `TestUncomparedFormerMemberIsSearchedBesideAnOfflineMember`, `TestUncomparedStaleMemberRestoresChunksWhileAMemberIsAbsent`.
