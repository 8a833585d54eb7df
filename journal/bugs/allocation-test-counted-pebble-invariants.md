# An allocation test counted Pebble's own checks

**Found by** the race detector step of a whole CI run on an idle machine. `TestBucketDeletionDecodesOnlyKeysWithAGrant` counted 1,801 further allocations, with a limit of 500.

**Cause.** The test was wrong. Under the race detector, Pebble wraps one iterator in ten at random in one that copies every record, which takes 3 allocations per key.
The test took the mean of 5 runs, so it failed 96 of 240 times, always near a multiple of 600. The repeats on contended cores had run it only without the race detector.

**Fix.** It takes the least of 20 runs, with the same limit and keys. Decoding the keys would show in every run.
It then passed 240 of 240 times with the race detector, and counted 3,004 allocations with the filter of the keys disabled.
