# A short stall stored large chunks as copies on nearly full disks

- **Found by** an independent check of the storage tier: with disks at 88% and one at 96%, a pause of 1.8 s stored large chunks as 4 copies. Earlier fill runs had shown it untraced.
- **Cause.** Copies were forbidden only for a gateway that avoided no node, and a gateway avoids a node after a stall of 500 ms.
- **Fix.** Only a node that is unreachable allows them.
- **Cost.** On nearly full disks, a large chunk waits up to 2 s for a paused node.
- **Test.** `TestSlowNodeDoesNotAllowCopiesOnNearlyFullDisks`.
