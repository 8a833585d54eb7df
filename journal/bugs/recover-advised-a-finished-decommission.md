# `recover` advised decommissioning a decommissioned node

**Found by** an independent check of open leads, and reproduced on processes.

**Symptom.** The next steps said "Start or decommission" for a node that was decommissioned and still in `--join`.

**Cause.** The advice listed every address that did not answer.

**Fix.** It lists those of registered nodes that are not decommissioned. `absent_nodes` in the JSON output is unchanged.

**Test.** `TestDecommissionedNodeIsNoAbsentMember`. **Cost.** None.
