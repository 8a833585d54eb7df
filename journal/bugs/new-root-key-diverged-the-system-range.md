# `key create --root` during an upgrade made the system range diverge

**Found by** an independent tester of the operator's tools, before the command was released.

**Symptom.** While the controller still ran the release of cluster version 4, the command exited with 0. After the upgrade, the new key got 200 or 403 depending on which node was the controller.

**Cause.** The request reused `is_root`, a field that the older release knows and never logs. So its controller saw nothing unknown and logged the command, and the replicas of the two releases applied it differently.

**Fix.** The request has a field of its own, which an older controller and [the gate](../decisions/cluster-version-gate.md) both refuse. That also removed the controller's special check.

**Wrong guesses.** Applying the replacement only from version 6 ended the divergence, but an older controller still reported success. Then the new field was put beside the key in the change:
the older controller rebuilds a creation from the key alone, and would have dropped it silently.

## Two more false successes from the same test

- With `--credentials-file` for a key that already existed, the creation counted as a retry and stored nothing, yet the key became the root key, without any grant. It now gets the root's grants, and a disabled key is refused.
- `upgrade finalize` exited with 0 while every node still ran the older release, whose controller had nothing to raise. The command now fails unless the cluster has reached its own version.

**Cost.** None.

**Tests.** `TestRollingUpgradeFailsNoRequest`, and the test in `test/operator/root_key_test.go`.
