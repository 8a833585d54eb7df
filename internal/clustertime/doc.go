// Package clustertime has the rules by which one sample of the cluster time follows from another, and answers what
// a sample says about the past. It is pure: it reads no clock, and does no I/O.
//
// The cluster time runs in periods. A period ends at every stop of the whole cluster and at every step, because no
// node measures what happens to the wall clocks in between.
//
// Invariants:
//
//  1. The verified wall time, which is the wall time minus the unverified offset, advances only by measured raw
//     monotonic time. Only an operator who clears the offset advances it further.
//  2. A date that clients may have received twice, or out of order, is retired, and stays so. Bounding a list only
//     adds dates to it.
//  3. A quorum of the storage nodes has synced a date before a client receives it, so a recovery can retire it
//     without the lost metadata.
//  4. A time is located only within a period. No time is derived from the duration of a stop or the size of a step.
//  5. A confirmation moves the time only once every node that is ready knows which dates that puts in doubt.
package clustertime
