# An unannounced `clock confirm` gave 304 for changed content

- **Found by** independent testers.
- **Symptom.** Replaced keys got 304 after a confirmation that corrected 45 ms, and at a gateway that missed a step back before `upgrade finalize`.
- **Cause.** A correction of up to 50 ms moved the time without an announcement or the end of a period. And an announcement was a field of the committed sample, which cluster version 4 cannot log.
- **Fix.** A confirmation leaves up to 50 ms to slewing, which removes it in 100 s. Announcements travel in heartbeat responses and are no longer committed: only the term that announces a step can commit it.
- **Rejected.** Refusing steps at cluster version 4 would leave a wrong time uncorrectable during an upgrade. Making every correction a step would end a period for the noise of the clock reports.
- **Cost.** A step at cluster version 4 takes 4.5 s too. Gateways of the fourth release ignore the announcement.
- **Tests.** `TestSmallConfirmationDoesNotMoveTheTime`, `TestStepIsAnnouncedAtClusterVersion4`.
