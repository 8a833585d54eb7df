// Package upgrade migrates the system range, and raises the cluster version.
//
// Invariants:
//
//  1. A term of an initialized cluster below clusterversion.MinServing runs only a Migration. It sends no node a
//     configuration or a time, so no node serves, and no other service of any node meets such a version.
//  2. A Migration ends at MinServing, and so does its term. Every later step begins in an ordinary term.
//  3. No version is raised while a node of a release without it is live. An absent node and a failed disk each need
//     the operator's override.
package upgrade
