package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/rpc"
)

// NewFileSuffix is appended to the path of the secret file to name the file with the new secret of a rotation.
const NewFileSuffix = ".new"

type secretFile struct {
	secret clusterkey.Secret
	// errorMessage is empty if secret can be the target of a rotation.
	errorMessage string
	// isMissing marks a secret file, other than the new one, that does not exist. The other fields are then empty.
	isMissing bool
}

// readStrongSecret returns a guessable secret together with the error.
func readStrongSecret(path string) (secret clusterkey.Secret, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return secret, err
	}
	if secret, err = clusterkey.ParseSecret(content); err == nil {
		err = secret.CheckStrength()
	}
	if err != nil {
		return secret, fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}

// readSecretFiles returns the secret file and, if it exists, the new one. It reads that one first, so that
// it sees the new secret during a rename too. An error that says nothing about the files leaves the result at previous.
func readSecretFiles(secretPath string, previous []secretFile) (files []secretFile) {
	if secretPath == "" {
		return nil
	}
	for _, path := range []string{secretPath + NewFileSuffix, secretPath} {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) && path == secretPath {
			files = append(files, secretFile{isMissing: true})
		}
		// A pipe can be read only once.
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		switch secret, err := readStrongSecret(path); {
		case err == nil:
			files = append(files, secretFile{secret: secret})
		case diskerror.ClassifyError(err) == diskerror.Transient:
			return previous
		case !errors.Is(err, fs.ErrNotExist):
			files = append(files, secretFile{secret: secret, errorMessage: err.Error()})
		}
	}
	slices.Reverse(files)
	return files
}

// AddNewSecret adds the new secret beside secretPath to the credentials of a command, and returns its ID.
// The error wraps fs.ErrNotExist if there is none.
func AddNewSecret(credentials *rpc.Credentials, secretPath string) (secretID string, err error) {
	secret, err := readStrongSecret(secretPath + NewFileSuffix)
	if err != nil {
		return "", err
	}
	return rpc.ComputeSecretID(secret), credentials.SetSecrets(credentials.GetSecret(), secret)
}
