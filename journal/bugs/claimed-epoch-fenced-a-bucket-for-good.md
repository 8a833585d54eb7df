# One message of a peer fenced a bucket for good

- **Found by** an independent tester.
- **Symptom.** After a state with epoch 1000, `site remove` and `promote --force` took the last epoch, and the bucket was fenced again. No new secondary accepted it.
- **Cause.** The claim outlived the peer and the promotion in the controller's memory, and a promotion jumped to any claimed epoch.
- **Fix.** The claim ends with the peer and with a promotion. A fence or promotion stores at most 64 epochs of it. A secondary follows its primary up to 64 epochs beyond the last command at its own site, and then needs `site demote`.
- **Rejected.** Ignoring a claim of the wrong parity or size: a restored primary meets true ones, and must be fenced. Bounding only each step lets a primary announce one promotion after another.
- **Test.** `TestPeerCannotUseUpTheEpochs`.
- **Cost.** After 32 relinks or forced promotions at one site in a row, the other needs one command.
