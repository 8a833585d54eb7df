// Package fault is the black-box fault suite; see docs/fault-testing.md.
//
// Its tests start rangestore processes, inject faults under S3 load, and check
// the recorded histories. Nothing in this tree imports the system's code.
package fault
