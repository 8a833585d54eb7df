# `verify` passed versions that it had not read, and failed intact ones

**Found by** an independent tester of the operator's tools, in three forms.

| Symptom | Cause |
|---|---|
| After `recover` had lost a bucket's creation and the name was created again, an unreadable object was "1 of 1 versions are intact" | The storage node looked in the former bucket, whose ID it had cached. It answered "deleted", which the command trusted and counted as intact |
| After `upgrade finalize`, the command of cluster version 4 passed a destroyed bucket | It builds IDs without a tag, got `NoSuchVersion` for each, and took that for a deletion |
| A run that spanned `secret rotate`, or a metadata outage, reported intact versions as damaged, and deleted its checkpoint | Every error became a failure of the version |

The common cause is that each verdict was the absence of another one.

**Fix.**

- A request names the bucket's ID, and a node looks the name up for each request. Nodes of earlier releases, which would ignore the ID, get no work.
- A node can only confirm a version as intact. The command repeats "deleted" itself, as it did a failure, and counts deleted versions apart.
- Only an error in reading a part's bytes fails a version. A failed lookup of a version, a part or a volume stops the command with its checkpoint, and `SlowDown` is retried.
  The command also loads the cluster key before each of its own reads, because a version that is newer than a rotation has another data key.
- A query now names its caller's release. One without that, which selects a tagged version by its sequence alone, is refused.

**Rejected on paper.** Refusing every query of an older command after the finalization. The release of version 5 declares nothing either, and its commands are right.
The narrow rule breaks nothing that worked. Reloading the secret file after a refused handshake would let the run continue, but the checkpoint already does.

**Cost.** One query of the system range for each batch of up to 128 MiB. While storage nodes still run version 5, the command reads everything itself.
A gateway of version 5 that is sent such a truncated ID answers 400 instead of 404, until it is upgraded.

**Left as it is.** A version whose storage nodes do not answer still counts as unreadable. That list is what an operator needs after a loss.

**Tests.** `TestCheckerReadsOnlyTheListedBucket`, `TestOnlyDamageFailsAVersionWhateverTheNodesDo`, `TestDeletedVersionIsCountedApart`, `TestUnavailableMetadataIsNoFailureOfAVersion`, `TestRollingUpgradeFailsNoRequest`.
