package objectstate_test

import (
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// addAttempt gives command a token as a gateway of the fourth release does. All such tokens have one ID.
func addAttempt(command *pb.Command, number uint32, signedAt, clockOffset int64) *pb.Command {
	nonce := object.NewWriteID(startUptime)
	command.RequiredVersion = clusterversion.Version4
	command.Token = &pb.RequestToken{Id: make([]byte, object.IDSize), WindowUs: hour, StartedUptimeUs: startUptime}
	if number != 0 {
		command.Token.Attempt = &pb.SDKAttempt{
			Number: number, SignedAtUs: signedAt, Nonce: nonce[:], ClockOffsetUs: &clockOffset,
		}
	}
	return command
}

func makePartWithContent(content string) *pb.Part {
	part, digest := objectstatetest.NewPart(1, 1, startUptime, testVolumeID), md5.Sum([]byte(content))
	part.Md5 = digest[:]
	return part
}

func TestLoggedAttemptsKeepTheirEffect(t *testing.T) {
	store := newVersionedStore(t)
	for _, step := range []struct {
		description           string
		number                uint32
		signedAt, clockOffset int64
		content               string
		isCopy                bool
		expectedCount         int
	}{
		{"call without an attempt", 0, 0, 0, "z", false, 1},
		{"its resent first attempt", 1, 1, 0, "z", false, 1},
		{"call with other content", 1, 1, 0, "a", false, 2},
		{"its retry", 2, 1, 0, "a", false, 2},
		{"its resent first attempt", 1, 1, 0, "a", false, 2},
		{"equal call at a later date", 1, 2, 0, "a", false, 3},
		{"retry of a call with other content", 2, 3, 0, "b", false, 4},
		{"its delayed first attempt", 1, 2, 0, "b", false, 4},
		{"its first attempt from an uncorrected clock", 1, 300 * second, 300 * second, "b", false, 4},
		{"later call with that content", 1, 4, 0, "b", false, 5},
		{"retry of a copy whose source has changed", 2, 5, 0, "c", true, 5},
	} {
		command := objectstatetest.NewPut(makeTime(0), makePartWithContent(step.content), nil)
		addAttempt(command, step.number, step.signedAt, step.clockOffset)
		if step.isCopy {
			command.Token.Attempt.IsCopy = true
		}
		applySuccessfully(t, store, "key", command)
		require.Equal(t, step.expectedCount, store.CountRecords(keys.ColumnVersion), step.description)
	}
}

func TestLoggedPartWithOtherContentBelongsToAnotherCall(t *testing.T) {
	store := newVersionedStore(t)
	uploadID := applySuccessfully(t, store, "key", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	var part *pb.Part
	for _, content := range []string{"a", "b"} {
		part = makePartWithContent(content)
		command := addAttempt(objectstatetest.NewCommitPart(makeTime(0), uploadID, part), 1, 1, 0)
		command.Token.DeclaredBody = []byte{1}
		applySuccessfully(t, store, "key", command)
	}
	applySuccessfully(t, store, "key", objectstatetest.NewComplete(makeTime(0), uploadID, []*pb.Part{part}))
}

func TestLoggedDuplicateFindsItsOutcomeAfterAnotherCall(t *testing.T) {
	store := newVersionedStore(t)
	var commands []*pb.Command
	var outcomes []*pb.Outcome
	for _, signedAt := range []int64{1, 2} {
		command := addAttempt(objectstatetest.NewDelete(makeTime(0), nil), 1, signedAt, 0)
		commands, outcomes = append(commands, command), append(outcomes, applySuccessfully(t, store, "key", command))
	}
	for index, command := range commands {
		require.True(t, outcomes[index].EqualVT(applySuccessfully(t, store, "key", command)))
	}
	require.Equal(t, 2, store.CountRecords(keys.ColumnVersion))
}
