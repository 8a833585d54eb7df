package object

// GetRecoveryNumber returns the number of the recovery that counter has last passed, or 0. Recovery number n rebuilds ranges
// under the epoch n<<32, and raises configuration versions and generations to that epoch.
func GetRecoveryNumber(counter uint64) uint64 { return counter >> 32 }
