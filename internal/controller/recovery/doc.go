// Package recovery reconciles recovered ranges with the rest of the cluster.
//
// Each recovered range has the state of its own instant. The controller inspects all ranges, and then:
//
//  1. After a recovery of the system range, raises the uptime to the highest that a range or a node has seen.
//  2. After a recovery of a volume range, begins a new term, whose planner adopts the members that no record names.
//  3. Gives each bucket the newest configuration that its record or a range has. A bucket with versions or uploads and
//     without a record is named recovered-ID.
//  4. Has the usage of the affected divided buckets counted again, and lets the object ranges accept writes.
package recovery
