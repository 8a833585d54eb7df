package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

type secretCommands struct {
	Rotate secretRotateCommand `cmd:"" help:"Replace the cluster secret with the one that every host has in SECRET-FILE.new."`
}

type secretRotateCommand struct {
	adminFlags      `embed:""`
	SkipAbsentNodes bool `help:"Rotate without the nodes that are down, and without failed disks. Those nodes need the new secret to return."`
}

func (c *secretRotateCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	path := c.getSecretPath()
	newPath := path + keyring.NewFileSuffix
	secretID, err := keyring.AddNewSecret(client.Credentials, path)
	if err == nil && secretID == rpc.ComputeSecretID(client.Credentials.GetSecret()) {
		err = fmt.Errorf("%s holds the same secret as %s", newPath, path)
	}
	if err != nil {
		return fmt.Errorf("%w\nPut one output of `head -c 32 /dev/urandom | base64` in %s on every host", err, newPath)
	}
	if err := client.CheckController(ctx); err != nil {
		return err
	}
	request := &pb.RotateSecret{SecretId: secretID, SkipsAbsentNodes: c.SkipAbsentNodes}
	err = client.RotateSecret(ctx, request)
	// These messages are not part of the error, which an interruption replaces.
	if err != nil {
		if !errors.Is(err, object.Conflict) && !errors.Is(err, object.InvalidRequest) {
			fmt.Fprintf(os.Stderr, "The rotation may have taken effect, or may still do so. Keep %s on every host, and repeat the command.\n", newPath)
		}
		return err
	}
	absentNames, failedDisks, err := client.WaitForKeyPurge(ctx, request)
	var keyState clusterkey.DataKeyState
	if err == nil {
		keyState, err = client.GetDataKeyState(ctx)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "The secret is rotated, and only %s opens the cluster. Keep it on every host, and repeat the command.\n", newPath)
		return fmt.Errorf("the secret is rotated, and `rangestore status` shows the remaining steps: %w", err)
	}
	if len(failedDisks) > 0 && !c.SkipAbsentNodes {
		return fmt.Errorf("the secret is rotated, but the old secret still opens these failed disks: %s\n"+
			"Repeat the command once they work, or with --skip-absent-nodes. Erase a replaced disk once the cluster is healthy", strings.Join(failedDisks, ", "))
	}
	if keyState == clusterkey.DataKeysExhausted {
		return fmt.Errorf("the secret is rotated, but the cluster has the maximum of %d data keys, so the old secret and "+
			"an old disk still decrypt new objects.\nFinish on every host with: mv %s %s",
			clusterkey.MaxDataKeyCount, newPath, path)
	}
	hasNewDataKey := keyState == clusterkey.DataKeyCurrent
	result := map[string]any{
		"secret_id": secretID, "absent_nodes": absentNames, "failed_disks": failedDisks, "has_new_data_key": hasNewDataKey,
	}
	return c.printResult(result, func() {
		fmt.Println("The cluster accepts only the new secret. Keep a copy of it outside the cluster.")
		if hasNewDataKey {
			fmt.Println("New objects have a new data key. The old secret and an old disk still decrypt the earlier ones.")
		} else {
			fmt.Println("The old secret and an old disk still decrypt new objects, until `rangestore upgrade finalize`.")
		}
		if len(absentNames) > 0 {
			fmt.Printf("The old secret opens the disks of these nodes until they return: %s\n", strings.Join(absentNames, ", "))
		}
		if len(failedDisks) > 0 {
			fmt.Printf("The old secret opens these failed disks until they work again or are erased: %s\n", strings.Join(failedDisks, ", "))
		}
		fmt.Printf("Finish on every host with: mv %s %s\n", newPath, path)
	})
}
