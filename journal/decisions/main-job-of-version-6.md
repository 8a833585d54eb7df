# The main job of cluster version 6 on 60 + 15 machines

## Questions

One machine has no round trips, and its nodes share their cores and their disk. So only separate machines can answer these:

1. How far is the job from its limit, beside 74021cf7 on the same machines?
2. Storing a part's copies takes 85% of its time. How much of that is the network, the disk's queue, the sync, and the wait for the slowest of four?
3. Which machines do the slowest 1% of the listings and restores wait for?
4. What does the loss of a rack, and its return, cost now that uploads are delegated?
