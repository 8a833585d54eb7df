# Scrubbing could stop, or skip members

- **Found by** a review of the code.
- **Causes.** Storage nodes took `scrub-interval 0` for the default, and metadata nodes for "never", which also stopped the comparison of replicas that had disagreed.
  After a transient error, such as a lack of descriptors, the storage scrubber went on to the next member, and could end its pass with none read.
- **Fix.** Both tiers take 0 for the default; refusing it would not have helped clusters that store it. After a transient error the pass repeats that member.
- **Tests.** `TestScrubIntervalOfZeroIsTheDefault` and `TestScrubRepeatsAMemberAfterATransientError`.
