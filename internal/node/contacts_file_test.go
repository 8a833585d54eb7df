package node

import (
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func TestDamagedContactsFileGivesNoWrongAddress(t *testing.T) {
	expected := &pb.Contacts{ClusterId: 7, MetadataAddresses: []string{"127.0.0.1:1", "127.0.0.1:2"}}
	contentSize := len(frameContacts(make([]byte, expected.SizeVT())))
	for _, file := range []contactsFile{metadataFile{vfs.Default, t.TempDir(), contactsFileName}, storageContactsFile{volumefile.OSFS{}, t.TempDir()}} {
		require.NoError(t, saveMessage(file, expected))
		loaded, err := loadContacts(file)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(loaded))
		content, err := os.ReadFile(file.String())
		require.NoError(t, err)
		for index := range contentSize {
			flipped := slices.Clone(content)
			flipped[index] ^= 1 << (index % 8)
			for _, damaged := range [][]byte{flipped, content[:index]} {
				require.NoError(t, os.WriteFile(file.String(), damaged, 0o600))
				_, err := loadContacts(file)
				require.ErrorContains(t, err, "wrong checksum", "damage at byte %d", index)
			}
		}
	}
}
