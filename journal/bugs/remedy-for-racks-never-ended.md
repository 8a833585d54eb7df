# The remedy of `failure_domains_insufficient` did not end the check

**Found by** `TestOperatorHistories`, whose operator follows the status. The test was then changed to add a fourth rack unasked, and a review of changed tests noticed that.

**Symptom.** The remedy asked for 3 failure domains. With volumes of 5+2 or 6+2, written while the cluster had 2, no number of nodes in 3 domains ended the check.

**Cause.** A code needs as many domains as its width divided by its parity count. The remedy was a constant.

**Fix.** The check names the nodes and domains that each stored code needs, and the remedy also offers a conversion. The test's operator adds only the racks that the status names.

**Cost.** One field of the status, which an earlier controller omits.

**Tests.** `TestStatusNamesTheDomainsThatAStoredCodeNeeds`, `TestRackFailsAfterTheRemedyForACodeThatNeedsFourRacks`.
