package damage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/rangestore/rangestore/internal/replica/engine"
)

const blockSize = 4096

// file is the content of a file at one time. name is its path within a data directory.
type file struct {
	path, name string
	content    []byte
}

// extent is the byte range [start, end) of a file.
type extent struct{ start, end int }

func (e extent) selectOffset(random *rand.Rand) int { return e.start + random.IntN(e.end-e.start) }

// region is a structure of a file format. listExtents returns its instances in a file.
type region struct {
	name        string
	listExtents func(file) []extent
}

// fileClass is one row of the matrix.
type fileClass struct {
	role    role
	name    string
	pattern *regexp.Regexp
	// filter, if set, selects among the files that match pattern, which are in the order of their names.
	filter func(files []file, openVolumeIDs []uint64) []file
	// regions is empty for a file without content.
	regions []region
}

var (
	walPattern      = regexp.MustCompile(`^pebble/\d+\.log$`)
	manifestPattern = regexp.MustCompile(`^pebble/MANIFEST-\d+$`)
	tablePattern    = regexp.MustCompile(`^pebble/\d+\.sst$`)
	memberPattern   = regexp.MustCompile(`^members-[0-9a-f]{16}/(\d+)-\d+\.member$`)
)

const unflushedWALClass = "unflushed-wal"

// listFileClasses names every file that a node may read.
func listFileClasses() []fileClass {
	anywhere := []region{{"anywhere", func(f file) []extent { return listIfNotEmpty(extent{0, len(f.content)}) }}}
	logRegions := []region{{"first-record", selectLogRecords(0)}, {"any-record", listLogRecords}, {"last-record", selectLogRecords(-1)}}
	tableRegions := []region{{"first-block", selectHead(32)}, anywhere[0], {"index", selectTail(600, 60)}, {"footer", selectTail(60, 0)}}
	memberRegions := []region{{"file-header", selectHead(16)}, {"shard-header", selectMemberRecords(kindShard, false)},
		{"shard", selectMemberRecords(kindShard, true)}, {"last-trailer", selectTail(trailerSize, 0)}}
	return []fileClass{
		{roleMetadata, "lock", regexp.MustCompile(`^(pebble/)?LOCK$`), nil, nil},
		{roleMetadata, "format-marker", regexp.MustCompile(`^pebble/marker\.format-version\.\d+\.\d+$`), nil, nil},
		{roleMetadata, "manifest-marker", regexp.MustCompile(`^pebble/marker\.manifest\.\d+\.MANIFEST-\d+$`), nil, nil},
		{roleMetadata, "inventory", regexp.MustCompile(`^pebble/INVENTORY(\.new)?$`), nil, anywhere},
		{roleMetadata, "options", regexp.MustCompile(`^pebble/OPTIONS-\d+$`), nil, anywhere},
		{roleMetadata, "manifest", manifestPattern, selectFromEnd(0), append(logRegions, region{"last-flush", listLastFlush})},
		{roleMetadata, "previous-manifest", manifestPattern, selectFromEnd(1), anywhere},
		{roleMetadata, "wal", walPattern, selectFromEnd(0), logRegions},
		{roleMetadata, unflushedWALClass, walPattern, selectFromEnd(1), logRegions},
		{roleMetadata, "local-table", tablePattern, selectTables(0x00, 0x06), tableRegions},
		{roleMetadata, "log-table", tablePattern, selectTables(0x07, 0x0f), tableRegions},
		{roleMetadata, "record-table", tablePattern, selectTables(0x10, 0xff), tableRegions},
		{roleMetadata, "metadata-contacts", regexp.MustCompile(`^contacts$`), nil, anywhere},
		{roleMetadata, "metadata-cluster-key", regexp.MustCompile(`^cluster-key$`), nil, anywhere},
		{roleStorage, "storage-contacts", regexp.MustCompile(`^contacts$`), nil, []region{{"content", selectHead(64)}}},
		{roleStorage, "disk-identity", regexp.MustCompile(`^disk-identity$`), nil, append(anywhere, region{"first-copy", selectHead(64)})},
		{roleStorage, "identity-backup", regexp.MustCompile(`^members-\w+/disk-identity$`), nil, []region{{"first-copy", selectHead(64)}}},
		{roleStorage, "cluster-key", regexp.MustCompile(`^cluster-key$`), nil, []region{{"first-copy", selectHead(64)}}},
		{roleStorage, "mounts", regexp.MustCompile(`^mounts$`), nil, []region{{"first-copy", selectHead(64)}}},
		{roleStorage, "witness", regexp.MustCompile(`^witness-\w+-\w+\.marks$`), nil, append(anywhere, region{"first-frame", selectHead(32)})},
		{roleStorage, "witness-state", regexp.MustCompile(`^witness-\w+-\w+$`), nil, []region{{"first-frame", selectHead(32)}}},
		{roleStorage, "scrub-state", regexp.MustCompile(`^scrub-state$`), nil, anywhere},
		{roleStorage, "archive-member", regexp.MustCompile(`^members-[0-9a-f]{16}/\d+-\d+\.archive$`), nil, memberRegions},
		{roleStorage, "open-member", memberPattern, selectMembers(true), memberRegions},
		{roleStorage, "sealed-member", memberPattern, selectMembers(false), append(memberRegions,
			region{"deletion", selectMemberRecords(kindDeletion, true)}, region{"deletion-header", selectMemberRecords(kindDeletion, false)},
			region{"footer", selectMemberRecords(kindFooter, false)}, region{"index-page", listIndexPages})},
	}
}

// unreadPatterns match the files whose content no later start reads: temporary files, and what a node has quarantined.
var unreadPatterns = map[role]*regexp.Regexp{
	roleMetadata: regexp.MustCompile(`^(snapshots/.*|corrupt-[^/]+/.*|(contacts|cluster-key)\.new|pebble/CORRUPT|pebble/temporary\.\d+\.dbtmp)$`),
	roleStorage:  regexp.MustCompile(`\.(new|rewrite|unreadable|former-\w+)$`),
}

// readFiles returns the files in the node's data directories, or an error if one of them has no class.
func (p *process) readFiles() (files []file, err error) {
	classes := listFileClasses()
	for _, directory := range p.DataDirectories {
		err = errors.Join(err, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || unreadPatterns[p.Role].MatchString(name) {
				return ignoreRemoval(err)
			}
			path := filepath.Join(directory, name)
			if !slices.ContainsFunc(classes, func(class fileClass) bool { return class.role == p.Role && class.pattern.MatchString(name) }) {
				return fmt.Errorf("file %s matches no class; add one to listFileClasses", path)
			}
			content, err := os.ReadFile(path)
			if err == nil {
				files = append(files, file{path, name, content})
			}
			return ignoreRemoval(err)
		}))
	}
	return files, err
}

// ignoreRemoval allows for a running node, which may remove a file at any time.
func ignoreRemoval(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func filterFiles(files []file, isSelected func(file) bool) []file {
	return slices.DeleteFunc(slices.Clone(files), func(f file) bool { return !isSelected(f) })
}

func matchFiles(files []file, pattern *regexp.Regexp) []file {
	return filterFiles(files, func(f file) bool { return pattern.MatchString(f.name) })
}

func selectFromEnd(distance int) func([]file, []uint64) []file {
	return func(files []file, _ []uint64) []file {
		return files[max(0, len(files)-distance-1):max(0, len(files)-distance)]
	}
}

// selectTables selects the tables whose keys have a first byte from lowest to highest.
func selectTables(lowest, highest byte) func([]file, []uint64) []file {
	return func(files []file, _ []uint64) []file {
		return filterFiles(files, func(f file) bool {
			prefix, exists := readKeyPrefix(f)
			return exists && prefix >= lowest && prefix <= highest
		})
	}
}

// readKeyPrefix reports false for a table that is incomplete, or has only range deletions.
func readKeyPrefix(table file) (prefix byte, exists bool) {
	options := &pebble.Options{}
	engine.SetTableOptions(options)
	options.EnsureDefaults()
	reader, err := sstable.NewMemReader(table.content, options.MakeReaderOptions())
	if err != nil {
		return 0, false
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return 0, false
	}
	defer iterator.Close()
	if first := iterator.First(); first != nil {
		return first.K.UserKey[0], true
	}
	return 0, false
}

// getVolumeID returns 0 for a file that is no member.
func getVolumeID(f file) (id uint64) {
	if match := memberPattern.FindStringSubmatch(f.name); match != nil {
		id, _ = strconv.ParseUint(match[1], 10, 64)
	}
	return id
}

func selectMembers(isOpen bool) func([]file, []uint64) []file {
	return func(files []file, openVolumeIDs []uint64) []file {
		return filterFiles(files, func(f file) bool {
			return slices.Contains(openVolumeIDs, getVolumeID(f)) == isOpen && len(selectMemberRecords(kindShard, true)(f)) > 0
		})
	}
}

func listIfNotEmpty(e extent) []extent {
	if e.start >= e.end {
		return nil
	}
	return []extent{e}
}

func selectHead(size int) func(file) []extent {
	return func(f file) []extent { return listIfNotEmpty(extent{0, min(size, len(f.content))}) }
}

// selectTail selects the bytes between two distances from the end of a file.
func selectTail(startDistance, endDistance int) func(file) []extent {
	return func(f file) []extent {
		return listIfNotEmpty(extent{max(0, len(f.content)-startDistance), len(f.content) - endDistance})
	}
}

// listLogRecords returns the chunks of a WAL or MANIFEST. A chunk header has a checksum (4 bytes), a length (2) and a type (1).
// Types from 5 add the log number (4), which tells a chunk from one that a recycled file has kept, and types from 9 an offset (8).
func listLogRecords(f file) (records []extent) {
	const logBlockSize = 32 << 10
	logNumber, _ := strconv.ParseUint(strings.TrimSuffix(filepath.Base(f.name), ".log"), 10, 32)
	for offset := 0; offset+11 <= len(f.content); {
		header := f.content[offset:]
		if remainder := logBlockSize - offset%logBlockSize; remainder < 19 && (remainder < 7 || header[6] == 0) {
			offset += remainder
			continue
		}
		chunkType := int(header[6])
		if chunkType < 1 || chunkType > 12 || chunkType > 4 && uint64(binary.LittleEndian.Uint32(header[7:])) != logNumber {
			break
		}
		end := offset + []int{7, 11, 19}[(chunkType-1)/4] + int(binary.LittleEndian.Uint16(header[4:]))
		if end > len(f.content) {
			break
		}
		records, offset = append(records, extent{offset, end}), end
	}
	return records
}

// selectLogRecords selects the first chunk for index 0, and the last for -1.
func selectLogRecords(index int) func(file) []extent {
	return func(f file) []extent {
		records := listLogRecords(f)
		if len(records) == 0 {
			return nil
		}
		return []extent{records[(index+len(records))%len(records)]}
	}
}

// listLastFlush returns the last record of a MANIFEST if it records a flush: losing it loses the tables of a deleted WAL.
func listLastFlush(f file) []extent {
	const headerSize, logNumberTag = 7, 2
	return slices.DeleteFunc(selectLogRecords(-1)(f), func(e extent) bool { return f.content[e.start+headerSize] != logNumberTag })
}

// The layout of member records is described in package volumefile.
const (
	kindShard, kindDeletion, kindFooter = 1, 2, 4
	fixedHeaderSize, trailerSize        = 14, 46
)

// selectMemberRecords selects the payloads or the headers of one kind of record. No payload of the dataset is large enough to be aligned.
func selectMemberRecords(kind byte, isPayload bool) func(file) []extent {
	return func(f file) (extents []extent) {
		for offset := 0; offset+fixedHeaderSize <= len(f.content); offset++ {
			header := f.content[offset:]
			if !bytes.HasPrefix(header, []byte("\xb7\x5e")) || header[6] != kind || header[7] > 1 {
				continue
			}
			payloadSize, descriptorSize := int(binary.LittleEndian.Uint32(header[8:])), int(binary.LittleEndian.Uint16(header[12:]))
			payloadOffset := offset + fixedHeaderSize + descriptorSize + 4*((payloadSize+32<<10-1)/(32<<10))
			switch {
			case payloadOffset+payloadSize > len(f.content):
			case isPayload:
				extents = append(extents, listIfNotEmpty(extent{payloadOffset, payloadOffset + payloadSize})...)
			default:
				extents = append(extents, extent{offset, payloadOffset})
			}
		}
		return extents
	}
}

// listIndexPages returns the header and the first entry of the page before each footer record that has one.
func listIndexPages(f file) (extents []extent) {
	for _, payload := range selectMemberRecords(kindFooter, true)(f) {
		start := payload.start/blockSize*blockSize - blockSize
		extents = append(extents, extent{start, start + 64})
	}
	return extents
}
