// Package replica replicates many ranges per node: one etcd Raft group per range, over one Pebble
// instance, behind statemachine.Machine. docs/internals/replication.md is the overview; the sections below have the details.
//
// Invariants:
//
//  1. No message that depends on a log entry, a term or a vote leaves the store before that state
//     is durable. Applied state is not synced: the log replays it.
//  2. A range boundary falls only between range keys, and a split is one atomic batch.
//  3. The spans of a store's replicas are disjoint, and the store has no record outside them, except those of fenced replicas.
//  4. A read is confirmed by a quorum after it arrived. Its bounds check and the opening of its
//     iterator are atomic with respect to splits, snapshots and removal; see term_probe.go.
//  5. A replica that can have existed in an earlier boot handles no Raft message until it has
//     recovered, because its disk may have been restored from an old image. Replicas that have not
//     recovered do not vouch for each other. Package evidence proves when a disk is current; every synced write
//     that a peer can rely on must go through syncSequence.
//  6. There are no uninitialized replicas. A replica is created with its data, by bootstrap, split
//     or snapshot. Until then the store persists only a term floor for it, and never votes.
//  7. Timers affect only liveness. They count the store's ticks, which stop while the process is paused and
//     slow down while it is starved. No Raft message waits for another range's apply; see apply_permits.go.
//  8. A leader serves only if it is known not to have been rolled back; see history.go.
//  9. No crash looks like damage, and no damage but a lost WAL tail goes unnoticed at open; see package engine.
//  10. A damaged replica keeps its log and vote, and serves no record. A store discards readable records only
//     while another voter can restore them; see damage.go and repair.go.
//  11. A replica whose records are in doubt neither serves nor sends a snapshot; see unconfirmed.go.
//  12. From cluster version 5, a bare majority commits only with an exemption that the witnesses have synced; see package widequorum.
//
// Lock order: Store.installMutex, replica.mutex, logWriter.flushMutex, registry.mutex, probeTracker.mutex,
// then the leaf locks (apply permits, inbox, rounds, status, peer, queue).
//
// All work runs in functions that do one step and return (runTick, processInbox, flushWrites, ...).
// Store.startWorkers calls them from goroutines; the model check calls them in a seeded order.
//
// # Requests
//
//   - Command: The leader puts up to 192 queued commands of a range into one log entry, and keeps at most 8 entries in flight.
//     While 192 commands are queued, it waits until a majority has at most 16 entries left to apply. It answers once a
//     wide quorum, itself included, has synced the entry and it has applied it.
//   - Command under load: While the round trips of its heartbeats exceed their minimum by 1 ms or more, a busy store works in
//     rounds of that length, up to 8 ms. Each has one sync, and one entry per range. The system and volume ranges do not wait.
//     Its followers then apply up to 8 entries or 64 KiB at once, and at least once per tick.
//   - Read: The leader asks the voters for their terms, on connections that carry no entries. When a majority is still in its
//     term, the bounds are checked and an iterator is opened on the applied state in one step. During a split or membership
//     change, and after a refusal or 300 ms, it uses Raft's ReadIndex instead. No clock or lease is
//     involved. A caller that has asked the voters itself gets the leader's term instead; see CallerProbe.
//   - Read of a key that conditional writers compete for: It waits, for 100 ms at most, until the current writer has committed,
//     and so returns the ETag that the next writer needs.
//
// A range sends each follower at most 2 MiB per round trip. A follower too distant for its range's write rate falls behind,
// status reports the range as under-replicated, and a failure of another replica stalls the range until that follower has
// caught up.
//
// A store that does not lead answers with a redirect that names the leader. During an election it first holds the request for
// up to 300 ms. A redirect after a command means that the outcome is unknown. A range takes 16,384 waiting requests and a store
// 96 MiB of them; the rest get SlowDown.
//
// # Failover
//
// Stores that share a range exchange one heartbeat every 100 ms. Each echoes the other's counter, so a link that works in one
// direction only counts as broken. Idle ranges send nothing of their own.
//
//   - The leader's store is silent for 600 ms: Its ranges elect new leaders, busy ones first.
//   - A request reaches a follower after 400 ms of silence, or after the connections to the leader were reset: That range
//     elects at once.
//   - The leader's log write takes over 1 s: Its heartbeats announce the stall and its ranges fail over, unless a majority is
//     stalled too.
//   - One of the leader's file reads takes over 2 s: Its heartbeats announce that, and the replicas whose reads work take over.
//   - The leader's store has contact with at most half as many storage nodes and gateways as a peer: It transfers its leaderships.
//     With a smaller difference it does so after 2.5 s.
//   - A follower's store is silent, or returns: Nothing wakes, except the ranges in which it lags. After a restart it lags in
//     every range until it has responded there, because its disk may lack the replica, and until the range has recorded its boot.
//   - A process resumes from a pause: Nothing: timeouts count its own ticks.
//   - A node shuts down: It transfers its leaderships first.
//
// # Overload
//
//   - Goroutines wait over 50 ms for a CPU: The node's ticks slow down in proportion. It announces the delay, and its peers and
//     the controller wait up to 5 times as long for it.
//   - Many ranges have entries to apply: Two workers stay free for Raft messages. The system range, volume ranges and ranges
//     between two leaders apply without waiting.
//   - A follower is over 16 entries behind in apply: A burst of 192 or more commands advances by one entry for every two that
//     it applies.
//   - That follower is a minority, and is excluded as slow or applies less than a quarter of the leader's peak rate: It holds
//     nothing, and counts as lagging from 256 entries.
//   - L0 has 12 sublevels: Apply leaves half of the cores to compactions.
//
// # Splits
//
// A split is one log entry and moves no data. It falls between two object keys, and the right side elects a leader at once. The
// system range never splits, and ranges never merge.
//
//   - Size: Each replica adds up the bytes written. Above --range-max-size the leader scans the range, and splits it in the
//     middle if it really exceeds 3/4 of the limit. A range that is one huge key stays whole, and is scanned again only when it
//     has doubled.
//   - Load: After 11,200 commands beyond 8,000 per second (8 reads count as one), and at least 1.4 s, the leader splits. It
//     samples keys in windows of 200 ms, and splits at the median of one window if that has a quarter of the next window's
//     requests on each side, so never for one hot key or for ascending keys.
//
// # Moves
//
// A new replica starts as a learner and receives a snapshot. Joint consensus then promotes it and demotes the old voter to a
// learner, which is removed last. Each step follows from the descriptor and the goal alone, so the next request finishes or
// reverts an interrupted move. Leadership goes only to a replica that has applied the log. If the leader fails before all
// replicas know that a step is committed, they learn it from each other; see learnCommittedEntry.
//
// Snapshots stream in 2 MiB chunks, 4 at a time and at 128 MiB/s per store, and are installed atomically. A follower needs one
// when the log has been truncated past it: beyond 32 MiB or 50,000 entries if it is down, and 4 times that if it is slow.
// Entries that are not archived yet are kept up to the larger limits; see archive_checkpoint.go.
//
// A removed replica leaves a tombstone. A replica that missed its removal learns of it by asking its peers for newer
// descriptors: when they return, when an election fails, and once a minute. If none of them remains, the controller answers its
// node's heartbeat with the current descriptor. A leader gives up a move at the timeout in the controller's request.
//
// # Empty, corrupt and restored disks
//
//   - Empty: The store gets a new ID. Its old replicas count as dead, and new ones arrive as learners.
//   - Corrupt: Replicas are repaired in place, or the store is quarantined and starts empty; see docs/internals/metadata-damage.md.
//   - Restored from an image: Every replica recovers after a restart, unless the store has evidence.
//
// A recovering replica ignores Raft traffic and takes two rounds among the other voters:
//
//  1. It collects their terms. The highest is T.
//  2. They persist term T + 2, which stops every leader and candidate that counts on something it may have forgotten, and
//     report the end of their logs.
//
// It then never votes in that term, nor for any log behind the best reported one, and has recovered once its own log is not
// behind. A replica whose ID was created during the current boot, by a split or a move, has nothing to forget and skips this.
// So does the right side of a split that the left side received after it had recovered.
//
// Replicas that have not recovered do not vouch for each other. In each half of a joint configuration, a round needs:
//
//   - with 3 replicas, both others.
//   - with 5, 3 others that have recovered, or else all 4. One whose address has a new store, after an erased or corrupt
//     disk, is not awaited.
//
// A round that counts a replica that has not recovered is repeated until it meets no new boot of one. It does without one voter
// that has failed for 2 s, if the witnesses show that no commit has depended on that one; see recovery_resumption.go.
//
// This tolerates a minority of restored or erased disks at once, in every configuration since the images were taken. It costs
// one election per range, and can wait for an absent node. The deposed leader keeps its requests meanwhile; see reelection.go.
//
// # Rolled-back majorities
//
// Recovery cannot notice that most replicas were restored, but the witnesses can. A range counts its command entries, splits
// and moves. Its leader sends that progress and its log position to the first 7 live witnesses, and every 10 s to the others.
// No request waits for this, and an idle range sends nothing.
//
// A restarted replica votes for no log behind the last entry that raised the witnessed progress. So restored disks elect nobody,
// and a log with every write wins when it returns. A follower with committed entries that the leader lacks is replaced, or
// suspends the range; see contradiction.go.
//
// A range also records the boots of its stores. If a majority is still in those boots, as after a failover or a rolling
// restart, a new leader serves at once. Otherwise it first needs answers from a majority of the witnesses:
//
//   - If they do not answer, the range waits: ranges_awaiting_witnesses.
//   - If they know progress that it lacks, now or later, it refuses reads, writes, reclaiming, splits and moves:
//     ranges_rolled_back. If the system range is waiting too, so does the whole cluster. It serves again with its newest
//     disks, or after a rebuild.
//   - Otherwise it begins a new era with a random ID, which tells two continuations of one copy apart, and serves.
//
// A rollback of a majority goes unnoticed if it loses only writes that no answering witness has recorded. That lag is up to 1.3
// s for the 7 witnesses, and 12.3 s for the others, besides one message and one disk write. It has no bound while a leader
// cannot reach them or their disks hang.
//
// That looks like a power loss, so every new era allows for it, unless a majority has evidence. It skips 2^24 version and
// upload IDs, and every volume ID that a storage node has seen. It also quarantines the unreferenced chunks of writes that
// began between the settled uptime and 7 s after the stop: they are never swept, and status shows their size. The settled
// uptime is about 10 s before the start of the oldest write in progress. It stands still while a range is unavailable or a node
// with a gateway is down, and counts for at most one commit-floor. Beyond 4 such intervals, a range joins the oldest two. Other
// lost commands, such as a completion or a lock extension, stay undone.
//
// # Fences and rebuilds
//
// Here a recovery is a round of `rangestore recover`, not a restart recovery. Recovery number n has the epoch n<<32.
// Its fence ends every range of an earlier epoch whose first key is in the fence's span.
// The rebuilt range has a new ID, and that epoch in its history and as its generation. One store builds it in a temporary
// Pebble instance and sends it as a snapshot. It has no era, so it serves only after ResumeRange.
//
// A store learns of a fence:
//
//   - From the recovery, before that chooses a source.
//   - After a restart, from its witnesses, before it votes.
//   - While it runs, from the answer to its next claim or range report, from a fenced member, or from a snapshot of the new range.
//
// So a recovery assumes that the nodes that it cannot reach are stopped. A majority that is only partitioned or paused can
// answer the gateways that still route to it, with old data and with acknowledgments that are lost, until one of those
// messages arrives. It releases no bytes: package continuity first asks the witnesses for a fence.
//
// A fenced replica leaves the registry and keeps its records and its log, from which a rebuild applies even the uncommitted
// entries, up to the first version deletion that is not known to be committed. A new replica of its whole span overwrites it
// atomically, and one of a part moves it under a local prefix first. If its recovery has not read it, it is exported to fenced/,
// and otherwise its log is, if that has unapplied commands.
//
// # Detection of damage
//
//   - At startup: pebble/INVENTORY lists the unflushed WALs, the synced size of the MANIFEST and a fingerprint of each table,
//     and the files must match it. Every WAL but the last must be complete, and sequence numbers must be continuous; with a
//     missing or outdated inventory, exactly so. A lost tail of the last WAL is a rollback, which restart recovery covers.
//   - On every read: Block checksums, and the fingerprint if the table was opened or modified since.
//   - Once per scrub-interval: The scrubber opens every table, the MANIFEST and the WAL by name, and rereads them with direct
//     I/O: at 8 MiB/s, or fast enough to finish in half the interval. It resumes after a restart.
//   - Once per scrub-interval, at a different time for each range, and when replicas disagree on bytes to delete: The leader
//     logs a checksum entry. Each replica computes the SHA-256 of the range's records and state at that index, at 64 MiB/s per
//     store, and sends it to the others.
//
// # Repair of damage
//
//   - A table of range records: The replicas that it overlaps hand over leadership. Once another voter can restore each, the
//     store drops the table's keys, and snapshots replace those replicas in place. A sole intact voter first has to read all of
//     its records.
//   - A read fails in apply: The replica stops serving, and retries every 5 s until a snapshot has replaced it. It applies
//     a split or a membership change, which ends the retries, only once an undamaged voter has answered it.
//   - A checksum differs from the majority's: The replica stops serving, and a snapshot replaces it.
//   - Checksums differ, and no majority agrees: replicas_diverged. The replicas are unconfirmed.
//   - The WAL of a running store: It is flushed.
//   - The MANIFEST or a table of local records, while the store runs: The store is quarantined once all its peers are live and
//     have finished restart recovery, or at once if it needs the damaged log entry.
//   - A gap, a missing table or an unreadable local record at startup: The store is quarantined.
//
// If the operating system has failed a read, a quarantine waits for Options.MayQuarantine, and is dropped once the file can be read.
//
// A replica that awaits repair is reported as replicas_damaged. It keeps its log and its vote, so it costs no quorum. Stores
// take turns to discard data, and answer what they can read until then.
//
// # On-disk format
//
// The format version is 2, in the store record. Pebble's format is pinned to FormatTableFormatV6. A store with a newer version
// of either is refused and left untouched.
//
//   - LOCK: Excludes a second process.
//   - pebble/: All records and logs, and INVENTORY: a CRC-32C and an InventoryRecord.
//   - corrupt-<time>/: A quarantined store.
//   - fenced/: One table for each exported replica or log.
//   - snapshots/: Tables of snapshots in transit, and ranges that are being rebuilt; emptied at startup.
//
// Keys from 0x10 are the ranges' records. The others are local to the store, with big-endian IDs and the messages of
// proto/replica.proto:
//
//   - 01: StoreRecord: format version, store ID, cluster ID, address, bootstrap plan.
//   - 01 01: ScrubRecord: the position of the scrubber.
//   - 01 08, 01 09: BootRecord and SequenceRecord, of proto/evidence.proto.
//   - 01 0a: FenceRecord, of proto/rebuild.proto.
//   - 02 range ID: TombstoneRecord.
//   - 03 range ID: LogRecord with the term promised for a replica that does not exist yet.
//   - 04 range ID: RangeRecord: the descriptor.
//   - 05 range ID: AppliedRecord: applied and truncated index, size, range state, progress and eras.
//   - 06 range ID: LogRecord: term, vote, commit index, last entry.
//   - 07 range ID, index: Varint term, varint entry type, entry data.
//   - 08 range ID: RecoveredRecord.
//   - 09 range ID: FencedReplicaRecord.
//   - 0a range ID, record key: A relocated record of a fenced replica.
//
// The data of a normal entry is empty, or 01, a varint proposal ID and length-prefixed keys and commands, or 02 and a
// RangeControl for a split or a size correction, or 03 and the varint time of a checksum entry, or 10 and a HistoryChange, or
// 11 and an ArchiveCheckpoint. A membership change is a Raft ConfChangeV2 with a RangeControl as its context.
//
// The last level has 16 KiB blocks with Zstandard; the others have 8 KiB blocks, a faster codec and Bloom filters. Memory is
// the block cache plus at most 256 MiB of memtables, 96 MiB of cached entries, 96 MiB of waiting requests, 128 MiB of unwritten
// entries and 16 MiB of unsent messages per peer.
//
// # Tests
//
//	go test ./internal/replica
//	go test ./internal/replica -run ModelCheck -v -timeout 0 -replica.schedules 100000
//	go test ./internal/replica -run Linearizable -v -timeout 0 -replica.faults 500 -replica.seed 7
//	go test ./internal/replica -run '^$' -bench .
//
// The model check steps real stores from one seeded thread, through elections, splits, moves, snapshots, crashes, absent
// witnesses, power losses and restored or erased disks. The schedules must fail when a rule of recovery, of the witnesses or of the evidence
// is removed; scripts cover the rarer rules. The linearizability test uses goroutines, RPC with delayed, dropped and duplicated
// messages, and power losses.
package replica
