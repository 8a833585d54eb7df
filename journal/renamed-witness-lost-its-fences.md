# A renamed storage node lost its fences

- **Found by** an independent check of the [admission of nodes with a failed disk](new-node-with-a-failed-disk-never-joined.md). After `recover`, a fenced node started under a new name,
  with an added empty disk and without its other disks, and reached only the replaced tier. That tier then acknowledged a write, which was lost.
- **Cause.** A regression of 4773105. The controller looked up only the name, and admitted the node as new. The node wrote a witness file without fences, and took it for current at its next start.
- **Fix.** A node is new only if no storage node that may hold data has its name or its address.
- **Cost.** A replacement that changes only one of the two, and has only empty disks and a directory that it cannot open, joins only without that `--data-dir`.
- **Not covered, and not reproduced.** A node that changes both in that state, and then returns to its former address with late disks again.
- **Test.** `TestRenamedOrMovedWitnessIsNotAdmittedAsNew`.
