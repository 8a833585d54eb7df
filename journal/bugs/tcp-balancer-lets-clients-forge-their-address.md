# The manual's load balancer let clients forge their address

**Found.** An independent tester, by reading. It repeated with HAProxy 2.6: the permitted agent got 403, and another host that sent its address in `X-Forwarded-For` got 200.

**Cause.** Two pages conflicted. The deployment guide asked for a TCP load balancer, and the page on accounts said to name the load balancer in `--trusted-proxies`. A TCP balancer passes a client's own headers on.

**Fix.** The guide now says which kinds of balancer give policies the client's address, and has a complete configuration for HAProxy in HTTP mode. With it, over HTTPS on both sides, the agent got 200, the forged request got 403, and a canceled copy did not commit. The setting's help excludes TCP balancers.

**No code changed.** A request that a TCP relay has forwarded has the same bytes as one from an HTTP proxy, so the gateway cannot detect the wrong setting. The PROXY protocol would be a new feature, and would not protect a cluster whose balancer does not send it. An operator who has followed the former manual must change the setting, as the changelog says.

**Test.** None in Go, because the defect was in the manual. `internal/s3api/conditions_test.go` covers the headers of trusted and other peers.
