// Package health computes the cluster status with its health checks, and decides whether a node is safe to stop.
package health
