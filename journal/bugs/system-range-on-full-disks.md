# The system range stayed on full metadata disks

- **Found by** an independent check of request histories.
- **Symptom.** Another file filled all three metadata disks, and the operator added three nodes. Every other range moved. The old nodes exited once their space was gone, and the whole cluster stopped.
- **Cause.** Only the ranges that balancing may move left a full store, and balancing omits the system range.
- **Fix.** Its replicas on full stores are movable. Its leadership leaves a full store once another store can take that replica.
- **Test.** `TestSystemRangeLeavesFullStores`.
- **Cost.** One change of controller.
