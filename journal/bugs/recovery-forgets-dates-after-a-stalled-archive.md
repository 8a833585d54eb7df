# A recovery with a step back forgets the dates after a stalled archive

- **Found by** an independent check of date conditions. With clocks 300 s ahead, 2 of 3 storage nodes died. 12 s later a key was overwritten with an empty body, and read. The nodes lost their metadata and started with correct clocks. After `recover`, the lost date got 304 for the older content, and passed `If-Unmodified-Since`.
- **Cause.** `endPeriod` ends the period of issued dates 5 s after the archived wall time, so `WasIssuedBefore` misses later ones. `ReconciledWallUs` follows the step back, and is below them too.
- **Rejected** by argument: a period without an upper bound. For every older version of the range, each date but its own would count as modified forever, so `If-Unmodified-Since` with the present time would get 412 for unchanged objects.
- **Tried and undone** (3664f9e). The archive's lag is part of the time since `init` that the uptime has not counted. Queries extended a period by that time, if a stop found the clocks behind its end and the range was recovered later. That fixed the case above, but not clocks that were behind at the recovery, ahead at `init`, or already past the archived time. A second independent check found two more faults:
  - **A regression.** The clocks were 30 days behind at `init` and confirmed at once, and one restart had them 30 s ahead. After a later `recover` with correct clocks, even new objects got 412 for every date of the next 30 days. An ordinary restart had ended the period, and the confirmed step counted as lag. With correct clocks at `init`, each short restart or confirmation still added a minute.
  - **Another miss.** A `clock confirm` forward during the stall is lost too, and puts the lost date above any bound from elapsed time.
- **Failed repairs,** run on the controller's time rules. Extending only the last period passes the regression's history, but the 30 days return if the 30 s step is at the recovery. Subtracting confirmed steps forward removes them, but misses the lost date if a confirmation caused the lead, and keeps the downtime and the added minutes. The undone change refused valid requests on whole ranges, while the bug takes a stalled archive, the loss of the metadata and a step back together.
- **Open.** A bound must survive the metadata: for example, a limit of issued dates that the storage nodes persist with the tier lease. That is a change of protocol and format.
- **Test.** `TestKnownIssueRecoveryForgetsDatesAfterAStalledArchive`. It constructs the period as the controller records it. A lost confirmation leaves the same state.
