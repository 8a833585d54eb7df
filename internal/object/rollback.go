package object

import "time"

// RollbackWindow is how far back a rollback can tell that a version has been deleted.
const RollbackWindow = 30 * 24 * time.Hour
