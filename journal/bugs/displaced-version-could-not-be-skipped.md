# `site skip` had no effect on a displaced version

- **Found by** an independent tester of the [displacement](lost-version-stayed-current-at-a-secondary.md).
- **Symptom.** A promotion kept a displaced version whose retention exceeded the other site's maximum. The blocked link advised `site skip`, which succeeded and changed nothing.
- **Cause.** A change with an alias was compared only with the text of a skipped ID, which the command stores only for an imported bucket.
- **Fix.** A skipped sequence and tag also match the alias that they form.
- **Cost.** None.
- **Test.** `TestDisplacedVersionCanBeSkipped`.
