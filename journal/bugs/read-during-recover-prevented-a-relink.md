# A read during `recover --accept-loss` made a converted object unreadable

**Found by** an independent tester of the operator's tools.

**Symptom.** Objects were converted to another code, and then the metadata and the newest archive files were lost. A client read them while `recover --accept-loss` ran.
The command relinked nothing, also when it was repeated, and 12 of 12 locked versions stayed unreadable although their new shards were intact.

**Cause.** The cluster serves before the command relinks. A failed read leaves a damaged placeholder on each member of the former volume. The relink required a member that lacked the shard, and counted a placeholder as present.

**Fix.** It requires a member without an intact shard. A node that no longer has the disk is an answer too, which the tester had suspected.

**Left as it is.** If no member of the former volume answers, the chunk stays there: its copies may be intact, and the move would delete them. Once those members are replaced, repeating the command relinks it.

**Cost.** None.

**Test.** `TestLostReencodingIsRepeatedOnlyIfItsSourceWasReclaimed`.
