package clock

import (
	"math"
	"time"
)

// ConvertMicroseconds saturates, because a wrong clock can be centuries off.
func ConvertMicroseconds(microseconds int64) time.Duration {
	const limit = math.MaxInt64 / int64(time.Microsecond)
	return time.Duration(min(max(microseconds, -limit), limit)) * time.Microsecond
}
