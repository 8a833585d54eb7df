// Package fault is the black-box fault suite; see docs/internals/fault-testing.md.
//
// Its tests start rangestore processes, inject faults under S3 load, and check
// the recorded histories. Nothing in this tree imports the system's code.
//
// -output-directory DIR moves the logs and histories of a failed scenario, and -keep-data also keeps its data directories.
//
// # Scenarios
//
// Every scenario ends by killing all processes, restarting them, and reading every acknowledged version back. Clusters run with
// --reclaim-delay 0s, --commit-floor 10s, --repair-delay 2s and --lifecycle-day 2s.
//
//   - TestManifest. Load in the long run: 400 writers update one key with If-Match; 8 more mix all calls on shared keys.
//     Faults: Process and network faults on the key's leader. Also asserts: No write gap over 2 s (long run).
//   - TestUploads. Load in the long run: 20,000 uploads a minute for 10 minutes; completions race aborts, lifecycle aborts,
//     part replacements and reads. Faults: All. Also asserts: Stored bytes return to within 10% of the live data, in status and
//     on the file system.
//   - TestLongUploads. Load in the long run: Uploads of up to 200 shuffled, replaced and omitted parts, left open for the
//     sweeper. Faults: Splits; all on leaders.
//   - TestListings. Load in the long run: V1, V2, delimiter and version listings over 20,000 changing keys. Faults: Splits;
//     process and network faults on leaders. Also asserts: Ranges split.
//   - TestLocks. Load in the long run: Every S3 call, lifecycle rule and admin command that could remove a locked version.
//     Faults: One, most and all clocks 10 years ahead and back, also across a restart and confirmed by the operator; leader
//     crashes. Also asserts: A 5-second lock expires, and not early.
//   - TestErasureCoding. Load in the long run: Objects of 256 bytes to 9 MiB at 4+3 on 8 nodes. Faults: 3 disks erased at once,
//     6 times; flipped bits on 3 nodes. Also asserts: Everything is readable meanwhile; redundancy and flipped bytes return.
//   - TestReencoding. Load in the long run: Objects written while 2 of 8 storage nodes are down; deletions. Faults: Crashes of
//     3 storage nodes, the controller and all nodes during re-encoding. Also asserts: Stored bytes fall to the ratio of 4+3.
//   - TestWideCodes. Load in the long run: Objects and locked versions on 21 storage nodes, which are converted from 4+3 to 12+4
//     and 16+4 in turn, 20 times. Faults: During a conversion, a crash of 3 storage nodes, the controller or all nodes, a pause or an
//     erased disk; after every third, 4 disks erased at once. Also asserts: The files have exactly the shards of the code for each chunk.
//   - TestConversionAcrossDisasters. Only in the long run: Conversions on 21 storage nodes. Faults: The loss of all metadata disks,
//     also with 2 storage disks; a power loss; 4 nodes paused beyond the commit floor; old images of 3. Also asserts: The same count of shards.
//   - TestLiveCopyOfRetriedPutIsRepaired. Load in the long run: One retried PUT. Faults: Flipped bits in both copies. Also
//     asserts: The live copy's bytes return.
//   - TestMixedFaults. Load in the long run: All workloads and slow clients, on 7 metadata and 8 storage nodes. Faults: All; a
//     crash of all nodes; 2 metadata disks erased while a third node is paused; then gray failures and bursts, alone and
//     together. Also asserts: A write that was abandoned is whole or absent.
//   - TestOperatorHistories. Load in the long run: Objects and locked versions during 4 histories of 33 random steps: racks
//     join, nodes are drained, activated, decommissioned, replaced, restarted and moved, and settings change. Faults: Once
//     status is healthy: a whole rack, as many erased disks as the code and the replicas allow, and the controller. Also
//     asserts: Every version and lock is readable, and writes succeed, during each failure.
//   - TestRackFailsAfterTheRemedyForACodeThatNeedsFourRacks and TestHalfOfTheStorageNodesAreErased. Two such failures that a
//     random history rarely reaches. The operator applies the documented remedy.
//   - TestRecoveryOfAllRanges. Load in the long run: 32 clients send every kind of request to their own keys throughout; the
//     other workloads pause only for the 10 s before each failure. Faults: 5 times, every metadata disk and one storage disk are
//     erased during splits, and `recover` runs. Also asserts: `verify` finds no damage; the reported lag is under 10 s (long run).
//   - TestRecoveryOfSomeRanges. The same, but 3 of 6 metadata disks are erased during splits and a decommission.
//   - TestUpgradeInTheDocumentedOrder, TestUpgradeInAnotherOrderWithARollback and TestUpgradeWithFailuresBeforeFinalization.
//     Load: Uploads, a manifest, locks, listings and objects on a cluster of the previous release. Faults: A restart of each
//     node with the other release; before the finalization, a crash of all nodes, erased disks and decommissions.
//   - TestIdleRangesResumeAfterTheFinalization and TestPowerLossesAroundTheFinalization (long run only). The same load. Faults:
//     A power loss after the finalization, restored metadata disks, and a metadata node that stays away.
//   - TestPowerLossWithDeadNodes (long run only). The same load. Faults: A power loss after which a metadata and a storage node
//     stay away, and a minority has old disks. Also asserts: Writes resume within 30 s, without a command.
//   - TestTwoOfSixNodesAreReplaced and TestFullClusterGrowsToEightNodes (long run only; the second needs root). Faults: Two hosts
//     are replaced at once under the same load; seven disks fill. Also asserts: Writes resume within 90 s of the eighth node's start.
//   - TestSlowNodes. Load in the long run: 2 writers update one key. Faults: The controller's node and a storage node delay all
//     that they send by 150 ms. Also asserts: Both are named by status; the metadata node loses its leaderships, and regains
//     some afterwards.
//   - TestOverload. Load in the long run: 3,000 concurrent 8 MiB writes to one gateway. Faults: The gateway is cut off from
//     storage, then reconnected. Also asserts: Only 200 and 503, some of them SlowDown.
//
// After each fault the cluster must report full redundancy and accept writes within 3 minutes. An unexpected process exit fails
// the test, and so does a node whose resident memory exceeds its buffers and caches by 1 GiB.
//
// # Faults
//
//   - Kill, pause, graceful restart: SIGKILL, SIGSTOP, SIGTERM.
//   - Partition: whole node, inbound only, outbound only, one link, or a paused leader together with one gateway: Each node
//     advertises a TCP proxy in the test. The proxy finds the dialing process through /proc, stalls bytes by direction, and
//     delivers them when the partition ends.
//   - Empty disk, old disk: The data directory is removed, or replaced by an earlier copy. Alternately, the node returns at
//     once or after status has reported it as dead; a metadata node on an old disk always returns at once.
//   - Flipped bits: At random file offsets, and inside known object bytes.
//   - Clock offset: --test-clock-offset-file.
//   - Gray failure: The proxy adds 150 ms to a node's round trips, or SIGSTOP and SIGCONT let it run for 20 ms of every 200.
//   - Slow clients: Bodies take up to 3 s, a quarter stall for up to 25 s or, in a second group, beyond the upload timeout, and
//     a fifth end in a disconnect.
//   - Burst: Another bucket gets writes from 2,000 clients with timeouts of 20 ms to 2 s, or 40 slow 8 MiB writes at one
//     gateway. None is retried.
//   - Dropped response: The client records 5% of the responses to mutations, discards them, and retries with the same token at
//     another gateway, up to 2 s later. It cancels another 1% in flight.
//
// SIGKILL does not discard the page cache, so these scenarios cannot detect a missing fsync. Package simulation can.
//
// # Checkers
//
// Clients retry until they have a definitive response, so a history has no unknown outcomes. Object bytes are a function of an
// ID in their first 16 bytes, so every body is validated, even an interrupted one.
//
// Function in test/fault/checker:
//   - CheckResponses. Promise: P2, P3. Property: Each retry returns the original outcome; no wrong byte; no unexplained error
//     code.
//   - CheckVersions. Promise: P1, P2. Property: Each acknowledged version reads back until it is deleted; the final listing has
//     exactly those versions.
//   - CheckUploads. Promise: P1, P2. Property: Never both completed and aborted; no upload or part is lost or leaked.
//   - CheckRegisters. Promise: P3, P4. Property: Puts, deletes, reads and listings of a key are linearizable (Porcupine); one
//     winner per ETag when content repeats.
//   - CheckManifest. Promise: P3, P4. Property: The winners form one chain, and every read and rejection fits it in real time.
//     Porcupine rechecks the chain in windows of 500 versions.
//   - CheckListings. Promise: P4. Property: Each page is sorted, full, continues the previous one, and shows each key in a
//     state that it had during the request.
//   - CheckLocks. Promise: P5. Property: A locked version exists for its whole duration on the client's monotonic clock; its
//     retention never weakens.
//   - CheckRecovery. Promise: P1 to P5 across `recover`. Property: Each key follows a sequential model, except for one lost
//     suffix that is reported, younger than 10 s, and not in a range with a quorum; no ID is reused; deletions are held.
//
// # Seeded bugs
//
// Each bug is a text substitution applied with go build -overlay, so the source tree and the product contain no switch for it.
// If the original text changes, the test fails, also without -seeded-bugs, and names the substitution to update in
// seeded_bugs_test.go.
//
//   - No token check. Scenario: TestManifest. Required report: A retry returned another outcome.
//   - Read without a quorum. Scenario: TestManifest. Required report: Stale read.
//   - Early reclaiming: an abort that lost to a completion releases the parts. Scenario: TestUploads. Required report: An
//     acknowledged version is missing.
//   - Queries ignore the part log. Scenario: TestLongUploads. Required report: An acknowledged version is missing.
//   - No retention check. Scenario: TestLocks. Required report: A locked version was deleted.
//   - Locks expire by the wall clock alone. Scenario: TestLocks. Required report: A locked version was deleted.
//   - No deletion hold after a recovery. Scenario: TestRecoveryOfAllRanges. Required report: A version was deleted before
//     deletions were resumed.
package fault
