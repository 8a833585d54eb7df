// Package lease obtains the tier lease from the witnesses, and keeps their set equal to the storage nodes that should be in it.
package lease
