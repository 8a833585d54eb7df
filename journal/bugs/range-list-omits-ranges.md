# `range list` printed an empty list, and exited with 0

**Found.** A tester's script failed in 2 of 4 runs, when it listed a bucket's ranges right after the restart of a metadata node.

**Cause.** The controller's directory of ranges is in memory. A new controller answers at once, but learns of the ranges from the next heartbeats, and the command printed whatever it knew. The console did the same.

**Fix.** The command repeats the listing until it covers the requested keys, and fails after 5 s. That is done in the client, so it works with the controllers of earlier releases. The usage queries and `range split` use the same listing, but already follow the ranges themselves or retry.

**Cost.** While all replicas of a range are down and the controller has changed, only buckets outside that range can be listed.

**Test.** `TestRangeListIsCompleteOrFails`.
