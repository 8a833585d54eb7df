# A low descriptor limit, or a hung certificate file, blocked a gateway

**Found by** an independent check with stress and bad input, and a review of waits without a deadline.

**Symptom.** With `RLIMIT_NOFILE` at 4,096, 4,500 unfinished headers made new requests time out, and `status` reported a rotation of the secret that nobody had started.
One hung read of the certificate stopped every HTTPS handshake.

**Cause.** Connections were evicted only at 16,384, so `accept` failed first, and so did the opening of members and peers. The keyring took a failed read of the secret file for another secret.
The certificate was read under the mutex that every handshake takes.

**Fix.** Connections get 40% of the limit, which leaves one spool file for each, 10% for the intake and 10% for the rest. Evicting after `EMFILE` would have left nothing for the disks.
A transient error keeps the previous secret files. One goroutine rereads the certificate, and handshakes wait for it only until 1 s after its start.

**Cost.** Below a limit of 40,960 a gateway holds fewer than 16,384 connections. The systemd unit sets 1,048,576.

**Tests.** `TestConnectionsFitTheDescriptorLimit`, `TestLackOfDescriptorsIsNoChangeOfTheFiles`, `TestHungCertificateFileBlocksNoHandshake`.
