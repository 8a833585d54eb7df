# Bucket changes and links filled the metadata disks

**Found by** an independent tester.

**Symptom.** Bucket changes and links can fill nearly full metadata disks. Object writes already get `507`, but bucket changes and a link's replication keep writing until the metadata nodes exit. All requests then get `503`.

**Cause.** The space check refuses only a list of object commands. It admits bucket configurations, the system range and the pages of a link.

**Open.** No fix has been tried. Shown by `TestKnownIssueExhaustedDiskAdmitsBucketChanges`, `TestKnownIssueExhaustedDiskAdmitsThePagesOfALink`.
