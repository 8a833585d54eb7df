// Package upgrade migrates the system range, and raises the cluster version.
package upgrade
