# Many omitted versions hid a copy that a secondary had lost

- **Found by** the developer of [the change counts](secondary-does-not-scan-after-losing-a-page.md). An independent tester reproduced it on the state machines.
- **Symptom.** A range lost a sealed copy before its page was applied, while the same release omitted 1,000 versions that the primary had deleted. The secondary stayed complete without that version.
- **Cause.** The omitted versions were one list in the release's progress. A release has no maximum size, so the list had one, and a full list stood for all versions.
  The list also held only sequences, which the ranges of a primary share, so one omission could hide the copy of another key.
- **Fix.** Each page of the inbox stores the digests of its own omitted keys and sequences, before it is released. A page is bounded, so the list needs no limit.
- **Cost.** One more command for a page with an omission, which writes that page again.
- **Rejected.** Counting the unnamed versions as lost makes a secondary incomplete after a mass deletion. Subtracting the number of omissions fails if another page has fetched the version meanwhile.
- **Test.** `TestManyOmissionsHideNoLostCopy`.
