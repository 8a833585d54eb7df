# A stalled log reader stopped a node, or the cluster

**Found by** independent checks of the operator's tools and of overload.

**Symptom.** With a full pipe as its standard error, a storage node sent no further heartbeat, and a metadata node that became the controller made every gateway answer 503.

**Cause.** Only the gateway's audit records were buffered. The heartbeat loop, the Raft tick and the controller wrote to the same descriptor synchronously.

**Fix.** All records of a node pass through one `auditlog.Writer`. The message of a failed node also blocked its exit, so it now has a timeout.

**Test.** `TestNodeDoesNotDependOnItsLogReader`.

**Cost.** A crash can now lose the last diagnostic and operator records too. To keep that window short, the writer delays a write only above 50 writes a second.
The runtime still writes a panic synchronously, so a node that panics with a full pipe looks paused until the pipe is read.
