# A volume was healthy with one copy

- **Found by** an independent check with injected `EIO`: two members of 40 KiB beside one of 160 MiB were healthy, and one disk loss lost every version.
- **Cause.** Members that were compared while the only full one was unreadable, or on a failed disk, counted as complete. When it returned, its own comparison filled only its own slot.
- **Fix.** Unreadable members now keep a comparison provisional. Besides, every rebuild reports the other members that lack a referenced chunk, and they are compared again.
- **Rejected.** Reporting every difference: a node that returns with deleted chunks would have had them copied to all other members.
- **Cost.** A rebuild asks the owner ranges about the chunks that a complete member lacks.
- **Test.** `TestComparisonCompletesAnotherMemberThatLacksAReferencedChunk`.
