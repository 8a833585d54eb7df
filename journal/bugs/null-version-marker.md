# A version listing repeated entries after the marker `null`

**Found.** A review of this journal, and independent checks of the object state machine and of the operator's tools. After the null version was deleted, `version-id-marker=null` started the key again, and a resumed `verify` counted versions twice.

**Cause.** The ID `null` has no position of its own. The server's marker has one, but `verify` stored the plain ID in its checkpoint.

**Fix.** `verify` stores the server's form. From format version 4 the trace of a removed null version is marked, and gives the position. Earlier traces give it if no version lies between them. Otherwise the marker is refused.

**Test.** `TestListingContinuesAfterADeletedNullVersion` in `internal/gateway`.

**Cost.** Before `upgrade finalize` that marker can get 400. If a suspended bucket's null version is replaced between two pages, a plain `null` names the new one: the request cannot say which one the client saw.
