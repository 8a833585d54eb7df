// Package lease obtains the tier lease from the storage nodes, and has them confirm each change of their set.
package lease
