package clusterversion

import (
	"embed"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// releaseFiles has a releasedNumbers for each released version from MinServing. TestReleasedNumbers writes them.
//
//go:embed released/*.json
var releaseFiles embed.FS

// releasedNumbers has the field numbers of each logged message type of a release, and the values of each enum type.
type releasedNumbers map[protoreflect.FullName][]int32

// loadReleasedNumbers returns nil for a version that is not released yet.
func loadReleasedNumbers(version Version) (numbers releasedNumbers) {
	if content, err := releaseFiles.ReadFile(fmt.Sprintf("released/version%d.json", version)); err == nil {
		if err := json.Unmarshal(content, &numbers); err != nil {
			panic(err)
		}
	}
	return numbers
}

// ErrNotFinalized marks a message that this build knows, but the release of the cluster's version does not.
var ErrNotFinalized = errors.New("run `rangestore upgrade finalize`")

// Gate holds the schemas of one message type at all cluster versions that this build serves. A field needs no annotation:
// it requires Latest unless a release has listed it.
type Gate struct {
	schemas [Latest + 1]*Schema
}

// NewGate returns the Gate of the type of message.
func NewGate(message protoreflect.ProtoMessage) *Gate {
	gate := &Gate{}
	for version := MinServing; version <= Latest; version++ {
		listKnown := listNumbers
		if released := loadReleasedNumbers(version); released != nil {
			listKnown = func(descriptor protoreflect.Descriptor) []int32 { return released[descriptor.FullName()] }
		}
		gate.schemas[version] = buildSchema(message.ProtoReflect().Descriptor(), version, listKnown)
	}
	return gate
}

// CheckMessage fails unless every node of a cluster with at least clusterVersion, which may be 0, can apply an encoded message.
// The error is ErrUnsupported if this build cannot either, and otherwise ErrNotFinalized.
func (g *Gate) CheckMessage(encoded []byte, clusterVersion Version) error {
	clusterVersion = min(max(clusterVersion, MinServing), Latest)
	if g.schemas[clusterVersion].CheckMessage(encoded) == nil {
		return nil
	}
	for version := clusterVersion + 1; version <= Latest; version++ {
		if g.schemas[version].CheckMessage(encoded) == nil {
			return fmt.Errorf("the change needs cluster version %d, and the cluster has %d; %w", version, clusterVersion, ErrNotFinalized)
		}
	}
	return g.schemas[Latest].CheckMessage(encoded)
}
