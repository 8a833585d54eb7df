# Secrets and names stayed where the manual excludes them

**Found by** a review of this journal. An independent check of the operator's tools reproduced the first two.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `secret rotate` exited with 0, and named nothing, while a failed disk kept the old wrapped key | Nodes report only on their working disks | The command names the failed disks and exits with 1, unless `--skip-absent-nodes` is given. It still rotates, because a leaked secret cannot wait for a disk | `TestFailedDisksKeepTheOldKey` |
| `--access-log` wrote object keys to a data disk through a link | The paths were compared as text | Links are resolved, also dangling ones | `TestAccessLogReachesNoDataDirectoryThroughALink` |
| A key file that was damaged inside the key was quarantined, and survived every rotation | A rotation recognizes a predecessor by its digest | A damaged file with 120 bits of the current key is a copy of it, and is overwritten | `TestCopyThatIsDamagedInsideTheKeyIsNotKept` |
| `init` accepted a long sentence, and words in capitals | The estimate discounted only lower case, and grew with the length | A secret is refused if three quarters of its letter pairs are frequent in English | `TestGuessableSecretsAreWeak`, `TestGeneratedSecretsAreStrong` |

**Cost.** An existing cluster with such a secret now gets `secret_weak`. A passphrase of random words is refused too.

**Remains.** The hash of a password has the distribution of random bytes, so no check can recognize it. A file system may keep an old key in freed blocks.
A bind mount can still put the access log on a data disk.
