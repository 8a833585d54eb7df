# A disabled key deleted objects through a gateway that missed `upgrade finalize`

**Found by** an independent check of the operator's tools.

**Symptom.** A paused gateway of an older release resumed, and executed deletions of a disabled key before it exited.

**Cause.** `upgrade finalize` ignores gateways that are not live. The controller then sent the old gateway all keys. It reported the unsupported version, but also
published the keys to the waiting requests, and its release does not know that a key can be disabled.

**Fix.** A node that does not support the cluster version gets a configuration without keys. This release also publishes no configuration of a newer version.
Refusing the heartbeat was rejected, because the old node would never exit.

**Tests.** `TestNodeOfAnOlderReleaseGetsNoAccessKey`, `TestKeysOfANewerClusterVersionAreNotServed`.

**Cost.** Until it has exited, such a gateway answers `InvalidAccessKeyId` to valid keys too. No response makes an old release both exit and answer 503.
