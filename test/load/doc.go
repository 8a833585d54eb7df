// Package load holds benchmarks that offer a cluster more requests than it can serve, or real parts from slow agents.
// docs/reference/feature-costs.md has their commands and figures.
package load
