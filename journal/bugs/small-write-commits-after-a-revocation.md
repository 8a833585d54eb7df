# A small write committed after its key was revoked

**Found.** An independent tester of [the check before a commit](revoked-key-finishes-its-upload.md). A PUT and a copy of 1,000 bytes waited for paused storage nodes, and committed 7.5 s after their key was disabled. With 2 MiB both got 403.

**Cause.** A body of up to 1 MiB was checked before it waited for admission and storage, because the leader of its batch proposes it and must not wait for one member's check.

**Fix.** The leader returns a write that has waited for a second to its own request, as it does for a late feed round. That releases its permit, checks its caller again, and proposes it.

**Cost.** A comparison for each write. One that has waited that long is proposed outside its batch.

**Left.** A delegated part is not checked again, because a recall can commit it once it is stored, and a refusal would then be false. It changes no object without a completion, which is authorized by itself.

**Test.** `TestSmallWriteIsCheckedAgainAfterSlowStorage`.
