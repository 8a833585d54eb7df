// Package timeline commits the cluster time.
//
// The system range commits a sample of two clocks every second.
//
//   - Wall, the cluster time, is all that clients see: Date, signature checks, LastModified and lock dates. It runs on
//     CLOCK_MONOTONIC_RAW. Any running node that reaches a new controller within 2 s (6 s if the clocks show a gap of over a
//     minute) carries it across the failover.
//   - Uptime counts the time during which a controller was active, on CLOCK_MONOTONIC_RAW. Neither setting nor slewing clocks
//     moves it. It stops while the cluster is down, and loses up to 1 s plus the election at each failover.
//
// Locks, lifecycle dates and request tokens expire only when uptime says so too. Each of them can therefore last longer than
// asked, by the downtime and about 2 s, but never shorter.
//
// Wall clocks count as the median of the system range's voters, and move the cluster time only as follows:
//
//   - The clocks differ by up to 15 minutes: Slews toward them, at 500 ppm (43 s per day) at most.
//   - The clocks differ by more: Ignores them.
//   - All nodes were stopped or suspended: Resumes from the clocks, but not from before the verified time.
//   - init, clock confirm: Is set to the clocks. A confirmation raises the verified time only if it clears the offset.
//
// Slews, confirmed steps and the gaps across stops add up to the unverified offset, as does a lead of over a minute on the host that runs init.
// The cluster time minus that offset is the verified time. New locks and lifecycle dates count from it, so a positive offset
// lengthens them. After an upgrade it is at most the earliest creation date of a key or bucket, plus the uptime unless the
// upgrade is from format 1. See Clocks.
//
// The uptime advances only by the raw monotonic time that has passed since begin_term was applied. The verified
// wall time advances only by raw monotonic time too; package clustertime has the rules.
package timeline
