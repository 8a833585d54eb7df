package checker

import "github.com/rangestore/rangestore/test/fault/history"

// versionRecord holds the acknowledged operations on one version or delete marker.
type versionRecord struct {
	write, deletion *history.Operation
	isRead          bool
}

func indexVersions(operations []*history.Operation) (versions map[versionID]*versionRecord, violations Violations) {
	versions = map[versionID]*versionRecord{}
	for _, operation := range operations {
		request := &operation.Request
		createsMarker := request.Kind.IsDelete() && request.VersionID == ""
		if !operation.Response.IsSuccess() || !request.Kind.CreatesVersion() && !createsMarker {
			continue
		}
		id := versionID{getObjectID(operation), operation.Response.VersionID}
		if previous := versions[id]; previous != nil || id.version == "" {
			violations.addViolation(UnexpectedResponse, "version ID is empty or reused: %v", operation)
		}
		versions[id] = &versionRecord{write: operation}
	}
	for _, operation := range operations {
		if operation.Request.Kind.IsDelete() && isPending(operation) {
			operation = assumeSuccess(operation, "", "")
		}
		if operation.Request.Kind.IsDelete() && operation.Response.IsSuccess() {
			record := versions[versionID{getObjectID(operation), operation.Request.VersionID}]
			if record != nil && (record.deletion == nil || operation.Call < record.deletion.Call) {
				record.deletion = operation
			}
		}
	}
	return versions, violations
}

// CheckVersions checks the history of versioned buckets: every read returns the
// content of an acknowledged version; every acknowledged version stays readable
// until it is deleted, and was read back; and an inventory holds exactly the
// acknowledged versions that were not deleted.
func CheckVersions(operations []*history.Operation) Violations {
	operations = resolveReadWrites(operations)
	versions, violations := indexVersions(operations)
	isWritten := map[objectID]bool{}
	for id := range versions {
		isWritten[id.objectID] = true
	}
	for _, operation := range operations {
		switch {
		case operation.Request.Kind == history.Inventory:
			checkInventory(operation, versions, &violations)
		case operation.Request.Kind != history.GetObject:
		case operation.Response.IsDefinitive():
			checkVersionRead(operation, versions, &violations)
		case operation.IsTimedOut && isWritten[getObjectID(operation)]:
			violations.addViolation(LostVersion, "unreadable for the whole operation timeout: %v", operation)
		}
	}
	for _, record := range versions {
		if request := &record.write.Request; request.Kind.CreatesVersion() && !request.MayExpire && record.deletion == nil && !record.isRead {
			violations.addViolation(UnverifiedVersion, "%v", record.write)
		}
	}
	return violations
}

func checkVersionRead(read *history.Operation, versions map[versionID]*versionRecord, violations *Violations) {
	requested := versions[versionID{getObjectID(read), read.Request.VersionID}]
	if requested != nil && read.Request.Length == 0 {
		requested.isRead = true
	}
	if !read.Response.IsSuccess() {
		if requested != nil && !requested.write.Request.MayExpire && (requested.deletion == nil || requested.deletion.Call > read.Return) {
			violations.addViolation(LostVersion, "write %v, read %v", requested.write, read)
		}
		return
	}
	returned := versions[versionID{getObjectID(read), read.Response.VersionID}]
	switch {
	case returned == nil || returned.write.Call > read.Return:
		violations.addViolation(UnexpectedVersion, "%v", read)
	case requested != nil && requested != returned,
		returned.write.Request.Content != read.Response.Content, returned.write.Response.ETag != read.Response.ETag:
		violations.addViolation(WrongContent, "write %v, read %v", returned.write, read)
	case returned.deletion != nil && returned.deletion.Return < read.Call:
		violations.addViolation(StaleRead, "deletion %v, read %v", returned.deletion, read)
	}
}

func checkInventory(inventory *history.Operation, versions map[versionID]*versionRecord, violations *Violations) {
	bucket := inventory.Request.Bucket
	isListed := map[versionID]bool{}
	for _, entry := range inventory.Response.Page.Entries {
		id := versionID{objectID{bucket, entry.Key}, entry.VersionID}
		switch record := versions[id]; {
		case isListed[id]:
			violations.addViolation(PageOrder, "inventory of bucket %q repeats %+v", bucket, entry)
		case record == nil || record.deletion != nil && record.deletion.Return != endOfHistory:
			violations.addViolation(UnexpectedVersion, "inventory of bucket %q has %+v", bucket, entry)
		case record.write.Response.ETag != entry.ETag:
			violations.addViolation(WrongContent, "inventory has %+v, write %v", entry, record.write)
		}
		isListed[id] = true
	}
	for id, record := range versions {
		if id.bucket == bucket && record.deletion == nil && !record.write.Request.MayExpire && !isListed[id] {
			violations.addViolation(LostVersion, "inventory lacks %v", record.write)
		}
	}
}
