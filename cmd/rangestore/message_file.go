package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// writeSecretMessage replaces the file of --output by one that only its owner can read.
func writeSecretMessage(path string, message proto.Message) error {
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(message)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, encoded, 0o600, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	return nil
}

// readMessage reads a file that command has written.
func readMessage(path, command string, message proto.Message) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), message); err != nil {
		return fmt.Errorf("%s is not a file of `rangestore %s`: %w", path, command, err)
	}
	return nil
}
