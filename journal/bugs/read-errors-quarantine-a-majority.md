# Seconds of read errors quarantined a majority of the metadata stores

**Found by** an independent check of disk faults.

**Symptom.** After 3 to 12 s of `EIO` on all three metadata nodes, most stores were set aside and the cluster did not resume. `status` called the nodes empty and advised `recover`,
which can lose writes. Once, `EIO` at a WAL rotation ended a node with a panic that named no cause.

**Cause.** A failed read counted as proof of damage. A store that needed the record, or was opening, quarantined itself at once, whatever the state of its peers.

**Fix.** The store remembers the files for which the operating system reported an error. If there are any, it stops, rereads them, and continues with its files once that succeeds.
It is quarantined only after 10 s, and only while the controller reports that every range serves without it. A wrong checksum or a missing file still quarantines at once.
Without a controller, `status` names the quarantined directory and how to restore it. Any error of the WAL or its directory halts the node with its cause.

**Tests.** `TestReadErrorsAtOpenQuarantineOnlyIfAllowed`, `TestRunningStoreResumesAfterReadErrors`, `TestFailedWALRotationHaltsWithItsCause`, `TestQuarantinedStoreIsNotCalledEmpty`.

**Cost.** A bad sector in the store's own records delays the quarantine by 10 s. If a majority has such sectors, those nodes wait until an operator moves `pebble/` away.
