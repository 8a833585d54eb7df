package object

import "github.com/rangestore/rangestore/internal/pb"

// ImportSecretName authenticates the sealed secrets of an import's source. No access key has this ID.
const ImportSecretName = "import source"

// HasActiveImport reports whether link, which may be nil, has an import that is neither finished nor canceled.
func HasActiveImport(link *pb.Link) bool {
	phase := link.GetImport().GetPhase()
	return phase != pb.ImportPhase_IMPORT_PHASE_NONE && phase != pb.ImportPhase_IMPORT_PHASE_FINISHED && phase != pb.ImportPhase_IMPORT_PHASE_CANCELED
}

// IsRereading reports whether a bucket with link, which may be nil, accepts writes while the locks and tags of its imported
// versions are read again.
func IsRereading(link *pb.Link) bool {
	return link.GetImport().GetPhase() == pb.ImportPhase_IMPORT_PHASE_REREADING
}

// HasPeer reports whether link, which may be nil, joins its bucket to one at another site.
func HasPeer(link *pb.Link) bool { return IsLinked(link) && !HasActiveImport(link) }

// IsReplacement reports whether first removes the version ID that second adds.
func IsReplacement(first, second *pb.Change) bool {
	return first.Type == pb.ChangeType_CHANGE_TYPE_REMOVED && AddsVersion(second) && second.Version != nil && string(first.Key) == string(second.Key) &&
		FormatVersionID(first.Version.GetId()) == FormatVersionID(second.Version.Id)
}
