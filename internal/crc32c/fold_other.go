//go:build !amd64 || purego

package crc32c

func computePrefixChecksum([]byte) (checksum uint32, size int) { return 0, 0 }
