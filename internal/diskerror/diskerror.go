// Package diskerror classifies the error of a file operation by what it proves, for metadata and storage nodes.
//
// Only Damage says anything about content, so only Damage may cause a quarantine, a discard or a repair. Drivers
// and file systems report bad sectors with many codes, so every error without a known other cause is Damage.
// Whatever its class, a failed write or sync is neither acknowledged nor repeated on the same file.
package diskerror

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// Class is the cause of an error.
type Class int

const (
	// None is the class of nil.
	None Class = iota
	// Damage means that the content of the file may be lost.
	Damage
	// Transient is a state of the process or the kernel, such as a lack of descriptors or memory.
	Transient
	// OutOfSpace means that the file system or a quota is full.
	OutOfSpace
	// Refused is a missing permission, a read-only file system or an unsupported flag. It lasts until an operator acts,
	// so the disk counts as absent.
	Refused
)

var causesByClass = [...][]error{
	Transient:  {syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.EINTR, fs.ErrClosed},
	OutOfSpace: {syscall.ENOSPC, syscall.EDQUOT},
	Refused:    {fs.ErrPermission, syscall.EROFS, syscall.EINVAL, errors.ErrUnsupported},
}

// ClassifyError returns the class of err. An error that wraps several is Damage only if all of them are.
func ClassifyError(err error) Class {
	if err == nil {
		return None
	}
	for class, causes := range causesByClass {
		if slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) {
			return Class(class)
		}
	}
	return Damage
}

// IsDamage reports whether err, from opening or reading a file, means that its content may be lost.
func IsDamage(err error) bool { return ClassifyError(err) == Damage }

// IsOutOfSpace reports whether the class of err is OutOfSpace.
func IsOutOfSpace(err error) bool { return ClassifyError(err) == OutOfSpace }

// IsSystemError reports whether err wraps the failure of a system call.
func IsSystemError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno
}
