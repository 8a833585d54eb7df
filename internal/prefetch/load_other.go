//go:build !amd64 || purego

package prefetch

import "unsafe"

func loadRange(unsafe.Pointer, uintptr) {}

func loadStack(_, _ uintptr) {}
