# New site keys ended the delete delay

- **Found by** an independent tester.
- **Symptom.** After `site remove` and a new invitation, the secondary erased all 20 versions that a delay of 7 days had kept. `site remove` during a mass deletion erased up to 21,808 of 30,000.
- **Cause.** `site remove` deleted the settings with the keys. A missing peer, and a recreated one, both meant a delay of 0.
- **Fix.** While a bucket is linked to it, a removed peer keeps its record without keys. Without keys, every removal waits, in the pages and in the sweeps. A record that an earlier release has deleted
  returns with an endless delay until `site set` names one. A pause stops the sweeps too.
- **Rejected.** A due time in each diverged record needs a new format, and would keep `site set` from changing the delay of pending removals.
- **Test.** `TestNewSiteKeysKeepTheDeleteDelay`, `TestPromotionExecutesNoRemovalBeforeTheDeleteDelay`.
- **Cost.** None. No format changes, so it works before `upgrade finalize`.
