# A deletion of a noncurrent version and a PUT both matched one ETag

**Found by** an independent check of the clients.

**Symptom.** A key had two versions with equal content. A deletion of the older one with `If-Match` succeeded, and so did a later PUT with the same condition.

**Cause.** Only a change of the current version consumes its ETag.

**Decision.** The code stays, and docs/use/guarantees.md says so. The two requests concern different versions, and no update is lost. Consuming the ETag would change that of the untouched current
version, and give a false 412 to a writer that had read it.
