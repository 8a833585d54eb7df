package diskerror

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClassifyError(t *testing.T) {
	require.Equal(t, None, ClassifyError(nil))
	for expected, causes := range map[Class][]error{
		Damage:     {syscall.EIO, syscall.ENODATA, syscall.EBADMSG, syscall.EUCLEAN, syscall.ENOENT, io.EOF, errors.New("checksum mismatch")},
		Transient:  {syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM},
		OutOfSpace: {syscall.ENOSPC, syscall.EDQUOT},
		Refused:    {syscall.EACCES, syscall.EPERM, syscall.EROFS, syscall.EINVAL, syscall.EOPNOTSUPP},
	} {
		for _, cause := range causes {
			wrapped := errors.Join(io.ErrUnexpectedEOF, &fs.PathError{Op: "read", Path: "/file", Err: cause})
			require.Equal(t, expected, ClassifyError(wrapped), "cause %v", cause)
		}
	}
}
