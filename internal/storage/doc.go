// Package storage serves the volume members on a node's disks.
//
// Invariants:
//
//  1. A disk has a random ID, belongs to one cluster and keeps its node's address for life. An empty
//     or unidentifiable directory becomes a new disk, unless the file system of its last disk is not mounted.
//  2. A member accepts client writes only in the boot that the controller named when it opened it. A disk
//     that joins a running node has a boot ID of its own, so the cluster treats it as restarted.
//  3. object.NoSuchDisk means that the disk is absent or has failed, never that the node is starting
//     or stopping. A failed disk serves nothing, and does not affect the others.
//  4. Clients come before repair, and repair before scrubbing and rewriting, but none starves.
//
// # Disk conditions
//
//   - Empty directory: Formatted with a new random disk ID.
//   - Directory whose former file system or bind mount is not mounted: Reported as failed, and not formatted; a metadata node
//     does not start. To move a directory off its mount, remove the record that the error names.
//   - cluster-key holds another key: Kept as cluster-key.former-*, unless it is an earlier wrap of the cluster's key.
//   - Directory locked, from another cluster or address, or with a duplicate disk ID: The node refuses to start, and names the
//     directory.
//   - One identity file damaged, missing or outdated: Restored from the other at startup, or within 10 s.
//   - Both identity files damaged or missing: Formatted anew. The former members-* directory stays; remove it once the cluster
//     is healthy.
//   - 95% full: Client writes are refused. Repair writes are refused at 98%.
//   - 100% full: Damage is remembered in memory and reported. A deletion punches its holes first, and is acknowledged once its
//     record fits.
//   - A write or sync fails, the disk hangs for 2 minutes, access to a file is refused, both identity files are unreadable, or
//     the member directory disappears: The disk is reported as failed and is closed, so that it can be unmounted. Other disks
//     continue.
//   - At startup, a directory is unreadable, or still hangs 20 s after another has opened: The same. A node with no usable disk
//     does not start.
//   - The directory of a failed disk exists and works again: Tried every 5 s. An empty one joins as a new disk. A former disk
//     returns a minute after its failure at the earliest, twice as late after each further one, and is compared as after a
//     restart.
//   - A checksum mismatch, a short read, or any read error but a lack of resources, permission or support: The shard is marked
//     as damaged, and its volume is reported until the shard is rewritten or deleted.
//   - A member file is replaced or resized while the node runs: The next append, read or scrub reloads and seals it. Missing
//     shards are reported and rebuilt.
//   - A member file is deleted, or too unreadable to load: The member is rebuilt. An unreadable file stays as *.unreadable,
//     and every repair reads it again, until its shards are copied or the member is rebuilt from a complete source.
package storage
