# Changed content passed a date condition after the controller's machine was frozen

- **Found by** the developer of the other date fixes, by reading. The date model then reproduced it.
- **Symptom.** One node sends a `Date` by the later time, and a leader with the earlier time commits an overwrite. That date then counted as following the change, for good.
- **Cause.** `CatchUpSample` moved the time forward without retiring any date.
- **Fix.** It retires the skipped dates and 5 s more. Versions keep their own dates. This needs the ledger of cluster version 5.
- **Cost.** A condition with such a date counts as modified. Each catch-up uses one of the 24 intervals.
- **Still open.** A gateway that lacks the new sample can answer wrongly until it has it. An announcement as for `clock confirm` does not close that: nodes that have carried the time issue the later dates before the controller knows of its lag.
- **Tests.** `TestDateFromACatchUpPassesNoCondition`, `TestKnownIssueGatewayThatLacksACatchUpPassesALaterDate`.
