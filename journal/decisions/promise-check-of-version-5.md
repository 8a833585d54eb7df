# The promises, checked with the features of cluster version 5

The checker had the brief, the manual and the source, and had written none of the product. It later wrote the fix of find 1.

## Promises

| Area | Promise | How a record is checked |
|---|---|---|
| P1 | An acknowledged write stays readable by its version ID | After two commit floors all nodes are killed. Every acknowledged version is then read, byte for byte |
| P2 | Versions appear whole. An aborted upload never appears, and no part is reclaimed under a completion | A model of each key has its versions, uploads and parts. Every open upload is completed and read at the end |
| P3 | One order for each key, one winner for each ETag, and the original outcome for each token | A search for a linearization. Tokens are sent to two gateways at once, and replayed later |
| P4 | Reads and pages are current, ordered and full, also during splits | A page is a read of every key that it covers. Ranges are split throughout |
| P5 | No lock is shortened, and no locked version is deleted | The model has retention, bypass, holds, default retention and lifecycle rules. Clocks step by up to 10 years |
| Delegation | An acknowledged part survives its gateway, a partition, and a power loss with a minority of its copies lost. None is accepted after an abort | Agents keep to one gateway, while another client lists, replaces and aborts. The gateways' metric must show delegated parts |
| Second site | A visible manifest's images are there, with bytes, ETag and lock | Readers restore from both sites throughout |
| | A planned switchover loses no acknowledged write. A secondary accepts none. Open uploads stay at their site | The requests at both sites are one history, which ends with a read of everything at both |
| | A forced promotion has every write from before `lost_since` | The link is cut under load, and the primary is killed |
| Change feed | Each change appears once, in order for its key. A cut has every earlier write. A reset has a cause | A consumer keeps a copy, and loses 10% of its responses. The copy must equal the final listing |
| Import | IDs, order, bytes, ETags, tags and locks are kept, while the source changes and both clusters fail | The final reads at the target are part of the source's history |
| Accounts | A revocation holds everywhere after 5 s, and for good. No policy reaches another prefix or account | Five kinds of revocation, of keys and sessions, are probed at every gateway |
| Conversion | Versions do not change, and the result survives the loss of disks | Conversions to 12+4 and 8+4 alternate during faults on 17 nodes. Three disks are erased before the final reads |
| Upgrade | A cluster of ce83044 rolls to this release and is finalized without a wrong answer | Nodes are upgraded between faults, on an aged cluster. Delegation, feeds and accounts begin with the finalization |
| Usage, rollback | The counters equal the listings, and a rollback restores the marked state | Both are steps of the model |

## Method

The recorder is outside this repository. It has its own S3 client, and runs unchanged binaries, each node in a network namespace, so partitions drop packets. It extends the one of an earlier check.

Faults overlap, and hit one node, several, a tier or all: kills, pauses, graceful stops, six kinds of partition, slow links, power losses, empty and old disks, damaged files, clock steps, drains, decommissions, and `recover`.
Clusters have 3 or 5 replicas, and 4 to 17 storage nodes. An aged one has 10,000 or 20,000 sealed volumes, which is up to 15,000 members a node, up to 90,000 locked versions, and up to 300 accounts from `scaletest`.

To show that the checks can fail, each run alters its own record afterward, in up to 33 ways. A dropped change of the feed, a lost delegated part and a write at a secondary are among them.

## Results

These are the last runs, on the commit that fixes find 1, built without the profile. Each had 70 to 100 s of load. Their 287,183 operations have no violation and no undecided key, and 136 of 136 alterations were detected.

| Run | Operations | Faults | Delegated parts | Also |
|---|---|---|---|---|
| Young, all faults | 18,720 | 22 | 1,175 | 537 feed changes, 15 revocations |
| 5 replicas and 4+3 | 20,676 | 20 | 2,329 |  |
| Partitions and pauses | 20,431 | 26 | 4,943 | 936 feed changes, 16 revocations |
| Power losses with an old and an absent disk | 39,444 | 3 | 9,859 | 29 resumed uploads |
| The same with 4 copies and an empty disk | 68,554 | 4 | 18,253 | 51 resumed uploads |
| `recover`, damage and clocks | 27,274 | 12 | 2,818 | 2 recoveries, 1,763 feed changes, 36 revocations |
| Conversion | 9,236 | 17 | 892 | 11 conversions |
| Import | 12,413 | 52 | 1,860 | 572 copied versions |
| Second site | 15,141 | 46 | 2,696 | 5 switchovers, 1,565 restores, 1,004 copied versions |
| Aged, all faults | 25,418 | 20 | 1,771 | 1,519 feed changes, 25 revocations |
| Aged, with a second site | 24,590 | 44 | 2,823 | 5 switchovers, 4,659 restores, 1,452 copied versions |
| Aged, with the upgrade | 5,286 | 19 | 175 | 130 feed changes, 2 revocations |

Two of them are repetitions. The first aged run, with 300,000 locked versions, exceeded its time limit beside four other runs, and has no result. The first aged run with a second site met the checker's error with DeleteObjects, and its record passes the corrected check.

## Finds

1. **[A planned switchover undid deletions](../bugs/switchover-undid-deletions.md).** That was a wrong answer, and is fixed. The first runs with two sites had only uploads and manifests, and passed.
2. **An import from Rangestore skips a version with a unique ETag,** unless it has a CRC checksum. No response says that such an ETag is no digest, so it looks like damage. The skip is reported, and `import finish` refuses.
   Accepting two equal reads would also accept a source whose bytes have rotted, so it is a [known issue](../../docs/known-issues.md). The import's runs now send CRC checksums, so they do not cover this.

Two other failures were the checker's. It repeated a rollback for ever after the documented refusal of a time before a restart. And it took `BucketNotPrimary` for one entry of DeleteObjects as an outcome, although a 503 has none.

## Two new safety rules

- **A recall ends without half of a volume's disks.** By the source, it reads at least one intact first member unless a majority of them has failed, also after a repair from an old image. On real processes, all nodes lost power under 24 agents.
  One storage node returned with an old image, one stayed away for over 20 s, and with 4 copies a third was empty. `repair-delay` was 10 minutes. No part was lost, and open uploads were completed while the node was away.
  Two old images of three were not tried, since the rule gives them up.
- **A quarantined chunk with 2 copies keeps its disks.** A PUT was stored on 2 nodes without its commit, the power failed, and both disks were erased. The decommission waited until `range end-quarantine`, also across a restart of all metadata nodes.
  It did not wait without the power loss, or with the binary from before the rule. That is one run each.

## Not covered

- Lost unsynced writes. The files are on tmpfs, and a power loss only removes the evidence of a current disk. The simulation covers them.
- Real disks and networks, full disks, quotas, SSE-C, webhooks, HTTPS for clients, and real SDKs. Few chunks have 8 MiB, and no upload has over 80 parts.
- An import from another service than Rangestore. A failback after a forced promotion, `--delete-delay`, and changes of locks with a second site.
- The window of loss of `recover`, because the clients pause before it. Restored majorities. A rollback of the upgrade.
- The fix for abandoned witness files of ce83044 was only read. The upgraded nodes have one disk each.
- Aged clusters ran no conversion, import or `recover`. They have a sixth of the members of a full node, each with one small object.
- Every bound on latency. The runs shared 4 cores, and required only health within 90 s.

## The repeat on 06727f6c

All 12 parts ran again on the release build, with 150 s of load each on 8 cores: 415,000 operations, 392 faults and 74,000 delegated parts. There was no violation and no undecided key, and the checker detected all 134 tampered records.
Its clients also ran [on 60 + 15 machines](where-the-time-goes.md#third-table-06727f6c-on-the-sixth-set), beside 9,000 agents and under power losses, pauses and partitions, without a violation.

After the last fixes of the promotion, the delegation credit and the quarantine, all 12 parts passed on 8aee48b8 as well: 314,000 operations and 354 faults, with all 127 tampered records detected.
