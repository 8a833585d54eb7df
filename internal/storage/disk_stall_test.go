package storage_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// Neither hang involves a commit, and the node fails the disk only minutes later.
func TestIdleDiskThatHangsIsReportedAsStalled(t *testing.T) {
	t.Parallel()
	for name, hangsInCreation := range map[string]bool{"creation of a member": true, "monitor": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fileSystem := volumefile.NewMemoryFS()
			node := storagetest.Start(t, storage.Options{FS: fileSystem})
			getReport := func() *pb.DiskReport { return node.Service.ListDisks()[0] }
			request := &pb.OpenMemberRequest{Member: &pb.MemberID{DiskId: getReport().DiskId, VolumeId: 1}, IsSealed: true}
			hang, resumeDisk := context.WithCancel(t.Context())
			defer resumeDisk()
			fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
				if !hangsInCreation || strings.HasSuffix(path, ".member") {
					<-hang.Done()
				}
				return nil
			})
			if hangsInCreation {
				go func() { _, _ = rpc.OpenMember.Call(hang, node.Client, node.Address, request) }()
			}
			require.Eventually(t, func() bool { return object.IsDiskStalled(getReport()) }, time.Minute, 100*time.Millisecond)
			require.False(t, getReport().IsFailed)
			resumeDisk()
			waitUntil(t, func() bool { return !object.IsDiskStalled(getReport()) })
		})
	}
}
