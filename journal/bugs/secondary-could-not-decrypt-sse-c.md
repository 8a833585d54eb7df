# A secondary could not decrypt an SSE-C object of a third site

- **Found by** an independent tester.
- **Symptom.** `site wait` and `verify` succeeded, but GET with the correct key got 400 at the secondary.
- **Cause.** The subkeys of SSE-C traveled only in invitations. The primary had learned this one after it had invited the secondary.
- **Fix.** The answer with which each pull begins has the source's subkeys. The secondary stores and distributes the new ones before it appends a page. A bucket gets versions of another cluster only through a change of its link, which restarts the pull.
- **Rejected.** Blocking the link with a remedy needs an operator for something that the peer may know anyway.
- **Left.** A primary of the previous release sends no subkeys. The secondary learns them when that site is upgraded.
- **Test.** `TestSecondaryLearnsTheSubkeyOfAThirdSite`.
- **Cost.** A peer can add subkeys, up to 256 in all, and a request with a wrong key tries each.
