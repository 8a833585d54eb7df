# A suspended `recover` fenced a healthy cluster

**Found by** an independent tester of the operator's tools.

**Symptom.** One run was suspended while it read the archive, and a second one finished. When the first continued, it fenced and rebuilt all 14 serving ranges. Writes waited for up to 14.5 s, and none was lost.

**Cause.** The round acted on the survey from before its preview. The lease does not show that another run has held it meanwhile.

**Fix.** The round surveys again directly before its fence, and starts over unless the same spans are lost. That also covers original disks that return during a long preview, which no lease could.

**Left as it is.** A run that is suspended in the milliseconds between that survey and the fence still rebuilds serving ranges. A fence loses no acknowledged write that those replicas have.

**Cost.** One more survey per round.

**Test.** `TestRecoverLeavesRangesAloneThatReturnDuringItsPreview`.
