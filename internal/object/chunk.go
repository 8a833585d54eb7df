package object

// Sizes of a chunk. Its stored form has a tag after each block, unless it was written in format 1.
const (
	// ChunkSize is the most object bytes that one chunk holds.
	ChunkSize = 8 << 20
	// CipherBlockSize is the unit of encryption. It divides the size of every chunk but the last of a part.
	CipherBlockSize    = 32 << 10
	CipherTagSize      = 16
	MaxStoredChunkSize = ChunkSize + ChunkSize/CipherBlockSize*CipherTagSize

	// SmallChunkLimit is the smallest size of a large chunk. Compare sizes with IsSmallChunk.
	SmallChunkLimit = 128 << 10
)

// IsSmallChunk reports whether a transfer of size bytes is small: such a chunk is replicated and cached, and has its
// own buffers and connections.
func IsSmallChunk[Size int | int64 | uint32](size Size) bool { return size < SmallChunkLimit }
