# A dead HTTP/2 connection stopped a webhook

- **Found by** an independent tester. Earlier tests used receivers with plain HTTP.
- **Symptom.** A firewall dropped the packets of the established connection to an HTTPS receiver, which still accepted new ones. No event arrived in 400 s. With HTTP/1.1, the next one took 11 s.
- **Cause.** Go's default transport negotiates HTTP/2. There a timeout resets only the stream, so every retry used the same connection.
- **Fix.** The sender pings a connection that has been silent for 5 s, and closes it after 10 s without an answer. The event then took 15 s. The clients of peers and imports use only HTTP/1.1.
- **Cost.** One ping in 5 s on an idle connection, which closes after 90 s.
- **Rejected.** Turning HTTP/2 off would break a receiver that offers nothing else.
- **Test.** `TestDeadHTTP2ConnectionIsReplaced`.
