# Aging with members that hold chunks

**Problem.** The first aged clusters had empty members. They have no index and give a reference scan nothing to check, so they could hide the cost of both.

**Method.** Each volume now gets one small, readable object, written through the storage and range RPCs. 117,000 volumes take 20 s. Full-size members as sparse files were rejected
for this test: their checksums alone would take hours, and they add only seeks, which the disk model counts better than tmpfs does.

## What it found

| Find | How | Change | Gain |
|---|---|---|---|
| A comparison listed one shard of each peer, only to learn its boot. That loaded the member and its header table again | 55% of a storage node's profile after a restart of all nodes | The request can omit the shards | See below |
| Each task built the reports of all 36 disks to find its own | 6% of that profile | A lookup by ID | |
| Nothing bounded the loads for background requests, and each blocks a thread. On hard disks, thousands of comparisons would approach the runtime's limit of 10,000 | By reading; tmpfs showed at most 52 threads. With 8 ms per open, 300 requests blocked 300 threads | 8 loads per disk | At most 9 in that test |

With 88,000 members a node on 4 cores, the three together took the time until healthy from 14.5 s to 6 to 8 s after one restart, from 59 s to 27 to 31 s after a power loss, and from 55 s to 26 to 28 s after `recover`.
The earlier figures are from one run, which shared its cores with compilations, so the true gain is smaller.

**Wrong guess.** I expected the main job to suffer from the members' memory. Its median on full nodes was 92% of that on empty ones, within the spread of the runs.

## Left

- A scan of a real cluster reads 40 billion part records. Here it read one per volume.
- The 16+4 rebuild is limited by the link. Only a code with local parities would read less.
