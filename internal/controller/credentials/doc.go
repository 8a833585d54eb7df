// Package credentials changes access keys, and rotates the cluster secret.
//
// A node that receives an unknown key asks the controller, so a new key works at once. Any other change returns when every live
// node has it, or after 1.5 s. A node that has not reached the controller for 4.5 s answers 503 instead of trusting its keys,
// so a revoked key stops working everywhere within 5 s. The ID of a deleted key cannot be used again. Each change sends the
// whole key list to every node. A revocation is answered only once it is archived, so that no recovery undoes it.
package credentials
