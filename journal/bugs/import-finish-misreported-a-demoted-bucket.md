# `import finish` said that a demoted bucket accepts writes

**Found by** an independent tester, who repeated the command after a switch to a second site.

**Cause.** The text and the `role` of the status were derived from the import's phase.

**Fix.** The status reports whether the bucket's link accepts writes. The command still succeeds, because `--accept-skipped` must remain usable.

**Test.** `TestImportSurvivesRecoveriesAndGetsASecondSite`.
