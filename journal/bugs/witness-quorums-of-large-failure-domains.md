# Large failure domains broke the witness quorums

**Found by** an independent tester.

## With one failure domain, every witness was needed after a power loss

- **Symptom.** With the packaged `rack-1` on all nodes, one absent storage node blocked `recover`, and a resumption without one metadata node. The cluster also served with 2 of 31 witnesses.
- **Cause.** Any 2 witnesses were a serving quorum if the absent ones shared a domain, even their own. A resumption and a recovery must meet every such quorum in two witnesses.
- **Fix.** The controller omits from the witness set the name of a domain that leaves fewer than 2 members outside. The unchanged rule then means what the manual says.
- **Rejected.** Changing the rule. Writers and readers of a quorum must agree, so that needs a flag in the set and a finalization. An ordinary change of the set works beside the previous release,
  and already handles exemptions that were stored under the former quorums.
- **Cost.** One change of the set after the upgrade. Such a cluster now needs half of its witnesses to serve, as documented.
- **Not fixable.** With domains of 3 and 2 witnesses, the 2 alone must serve and store exemptions, to survive the loss of the larger domain. If one of them is absent, the other may be a restored image,
  so a resumption needs both. `TestResumptionNeedsBothWitnessesOutsideALargeFailureDomain` loses a write without that rule. At cluster version 4 there is no set, and the former quorums stay.
- **Test.** `TestSelectedMembersServeOnlyWithoutADispensableDomain`, `TestResumptionWithoutOneWitnessOfTheOnlyFailureDomain`, and schedules of `TestModelCheck` with shared domains.

## Legal holds got `503` without a large failure domain

- **Symptom.** While a domain with over half of the witnesses was down, PUTs succeeded, but a legal hold got `503` after 30 s. Reclaiming and site links use the same barrier.
- **Cause.** The check for a recovery's fence needed half of the witnesses, although a fence is on a member of every serving quorum.
- **Fix.** It needs a serving quorum.
- **Test.** `TestCheckFenceNeedsOnlyAServingQuorum`.
