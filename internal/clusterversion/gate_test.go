package clusterversion

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rangestore/rangestore/internal/pb"
)

var writesRelease = flag.Bool("write-release", false, "write the numbers of this build to released/")

func listLoggedNumbers() releasedNumbers {
	numbers := releasedNumbers{}
	for _, message := range []protoreflect.ProtoMessage{&pb.Command{}, &pb.SystemCommand{}, &pb.Change{}} {
		buildSchema(message.ProtoReflect().Descriptor(), Latest, func(descriptor protoreflect.Descriptor) []int32 {
			numbers[descriptor.FullName()] = slices.Sorted(slices.Values(listNumbers(descriptor)))
			return listNumbers(descriptor)
		})
	}
	return numbers
}

// A logged command must stay readable, so no release removes a number.
func TestReleasedNumbers(t *testing.T) {
	current := listLoggedNumbers()
	if *writesRelease {
		var lines []string
		for _, name := range slices.Sorted(maps.Keys(current)) {
			encoded, err := json.Marshal(append([]int32{}, current[name]...))
			require.NoError(t, err)
			lines = append(lines, fmt.Sprintf("  %q: %s", name, encoded))
		}
		require.NoError(t, os.WriteFile(fmt.Sprintf("released/version%d.json", Latest), []byte("{\n"+strings.Join(lines, ",\n")+"\n}\n"), 0o600))
	}
	for version := MinServing; version < Latest; version++ {
		released := loadReleasedNumbers(version)
		require.NotEmpty(t, released, "version %d", version)
		for name, numbers := range released {
			require.Subset(t, current[name], numbers, "%s at version %d", name, version)
		}
	}
}

func TestGateRefusesWhatTheClusterVersionLacks(t *testing.T) {
	gate := NewGate(&pb.Command{})
	newChecksum, delegated, named := makeCommitPart(), makeCommitPart(), makeCommitPart()
	newChecksum.GetCommitPart().Part.Checksum = &pb.Checksum{Algorithm: pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_SHA512}
	delegated.Delegation, named.RequiredVersion = &pb.DelegationChange{}, Version6
	foreignDeletion := &pb.DeleteObject{Version: &pb.VersionID{ForeignId: []byte("a")}}
	for name, test := range map[string]struct {
		command         *pb.Command
		requiredVersion Version
	}{
		"part":             {makeCommitPart(), Version4},
		"operation":        {&pb.Command{Operation: &pb.Command_Feed{Feed: &pb.FeedCommand{}}}, Version5},
		"enum value":       {newChecksum, Version5},
		"field":            {delegated, Version6},
		"nested field":     {&pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: foreignDeletion}}, Version6},
		"required version": {named, Version6},
	} {
		encoded, err := EncodeCommand(test.command, MinServing)
		require.NoError(t, err)
		for version := range Latest + 1 {
			if err := gate.CheckMessage(encoded, version); max(version, MinServing) >= test.requiredVersion {
				require.NoError(t, err, "%s at version %d", name, version)
			} else {
				require.ErrorIs(t, err, ErrNotFinalized, "%s at version %d", name, version)
				require.ErrorContains(t, err, fmt.Sprint("needs cluster version ", test.requiredVersion))
			}
		}
	}
	future, err := EncodeCommand(makeCommitPart(), Latest+1)
	require.NoError(t, err)
	require.ErrorIs(t, gate.CheckMessage(future, MinServing), ErrUnsupported)
	require.ErrorIs(t, gate.CheckMessage(future, Latest+1), ErrUnsupported)
}
