# An old fence refused every answer of the previous release

**Found by** an independent check of the operator's tools. It was a regression of 8f494f3.

**Symptom.** A cluster had once been recovered. While a metadata node ran the previous release, upgraded gateways answered 503 for its ranges, and `status` was healthy.

**Cause.** A storage node compares the generation of each answer with its fences. The previous release sends none, and 0 is below every fence.

**Fix.** Below cluster version 4, an answer without a generation passes. One with a generation is still checked.

**Test.** `TestAnswerWithoutAGenerationPassesAFenceOnlyBelowVersion4`.
