# Snapshots, compactions and the archive's collection failed on full disks

**Found by** an independent tester.

## A snapshot can fill a metadata disk

**Symptom.** A lagging replica on a nearly full disk receives a snapshot that does not fit, so the disk fills and the node can exit.

**Cause.** The receiver of a snapshot does not check its free space.

**Open.** No fix has been tried. Shown by `TestKnownIssueExhaustedDiskReceivesASnapshot`.

## A metadata node without space can hang instead of exiting

**Symptom.** Its writes wait for a compaction that does not fit, and it neither resumes nor exits.

**Cause.** The storage engine reports only the first reason of a write stall. The node exits only if that reason is level 0, and not if it is the memtables.

**Open.** No fix has been tried. Shown by `TestKnownIssueStallOfMemtablesHidesAStallOfL0`.

## An unwritable data directory stops the archive's collection

**Symptom.** The metadata archive keeps growing, and `status` does not report it. The controller logs `store the listing of volume`.

**Cause.** The listing of a large archive volume needs a temporary file, and has no fallback to memory.

**Open.** No fix has been tried. Shown by `TestKnownIssueUnwritableSpillDirectoryFailsAListing`.

## Sweeps can stall while no storage disk has a free byte

**Symptom.** Deleted data is then not reclaimed.

**Cause.** Not traced. Probably the archive cannot be written.

**Open.** No fix has been tried.

The stall of sweeps was seen, but has no reproduction and no traced cause, so it has no test.
