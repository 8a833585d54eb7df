# A download under about 150 bytes per second is cut

**Found by** the measurements in [slow-and-stopped-transfers.md](../decisions/slow-and-stopped-transfers.md). It contradicts "no minimum rate".

**Cause.** A client's kernel reopens its window only once the program has read a large part of the receive buffer. Below about 128 KiB per 15 minutes, the gateway receives exactly the
packets that a stopped client sends.

**Not fixed.** No rule of the gateway can tell the two apart. Without the timeout, stopped clients would keep their connections for good, and fill the limit on connections. The client gets a
short body and an error, never wrong bytes, and can resume with `Range`. Applying the timeout only when connections are scarce would move the cut, not remove it,
and would give up the rule that a stopped download ends, which `TestStalledDownloadIsEndedAndLogged` checks.

**Test.** `TestKnownIssueVerySlowDownloadIsCut`, an expected failure.
