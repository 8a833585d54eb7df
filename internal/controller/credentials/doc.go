// Package credentials changes access keys, and rotates the cluster secret.
//
// A node that receives an unknown key asks the controller, so a new key works at once. Any other change returns when every live
// node has it, or after 1.5 s. A node that has not reached the controller for 4.5 s answers 503 instead of trusting its keys,
// so a revoked key stops working everywhere within 5 s. The ID of a deleted key cannot be used again. Each change sends the
// whole key list to every node. A revocation is answered only once it is archived, so that no recovery undoes it.
//
// # Data keys
//
// A rotation replaces the wrapped key three times: it rewraps it, adds a random data key, and activates that.
// Invariants:
//
//  1. The last two steps need cluster version 5, and no request: any controller continues them.
//  2. Each of them follows only a wrapped key that is archived, and that every node has synced as its newest. So the
//     storage nodes alone can recover every active key, and no node holds another successor of that wrapped key.
//  3. Only `secret rotate --skip-absent-nodes` waives that for the nodes that are down. They store nothing under the
//     new key, and receive it with their first configuration.
//  4. No step drops a data key; see clusterkey.IsSuperseded.
package credentials
