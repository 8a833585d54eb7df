# What the fixes of cluster version 4 cost the main job

Three alternating runs on 32 cores: `dev --min-part-size 1KiB`, and `bench --agents 3000 --part-size 4KiB --duration 15s`.

| Commit | Parts per second |
|---|---|
| c72b3e0 | 65,054; 83,222; 69,639 |
| eae4687 | 69,456; 65,247; 72,975 |

The difference is inside the noise. Later fixes, including the lease from the storage nodes, are not measured.
