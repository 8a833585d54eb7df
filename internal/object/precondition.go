package object

// IfMatchFailureMessage accompanies the PreconditionFailed with which a range rejects an If-Match. Gateways recognize it in the
// outcomes of every release, so it must never change.
const IfMatchFailureMessage = "If-Match does not name the object's ETag"
