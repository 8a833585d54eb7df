// Command scaletest loads very large buckets and measures a cluster that holds them. Results go to
// standard output as JSON, and progress to standard error. See docs/reference/scale-testing.md.
//
// An interrupted load resumes when it is run again with the same flags. A retry repeats its write ID, so it adds no version and
// stores no request token. longest_pause_ms is the longest time without any acknowledgment, and batch.max_ms the longest stall
// of any key. For bytes per part, run nightly --parts-per-image 1000, then usage --baseline-bytes B --parts N; it needs
// millions of parts to outweigh the write-ahead log.
//
// # Listing over deleted keys
//
//	export SCALETEST_BUCKET=garbage SCALETEST_KEYS=25000000 SCALETEST_VERSIONS_PER_KEY=1 SCALETEST_PLAIN=true
//	scaletest prepare && scaletest load --streams 16
//	scaletest delete --streams 8                    # or --random-order; lists during and right after the deletes
//	scaletest list-survivors                        # after a restart
//
// # One key with a long history
//
//	export SCALETEST_BUCKET=history SCALETEST_KEYS=1 SCALETEST_VERSIONS_PER_KEY=10000000
//	scaletest prepare && scaletest load-history --streams 8
//	rangestore node decommission metadata-1 --dir DIR    # moves the range; needs a fourth metadata node
//	scaletest check-history
//
// # Many replicas, and single features
//
//	export SCALETEST_BUCKET=ranges SCALETEST_KEYS=300000 SCALETEST_VERSIONS_PER_KEY=1
//	scaletest prepare --ranges 3000 && scaletest load --streams 8
//	scaletest restart --dir DIR --executable ./rangestore    # after stopping rangestore dev
//	scaletest features --objects 50000                       # needs --min-part-size 16KiB or less
package main
