package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDecodeContent(t *testing.T) {
	content := Content{ID: 7, Size: 101}
	body := content.Generate()
	decoded, isValid := DecodeContent(body, true)
	assert.True(t, isValid)
	assert.Equal(t, content, decoded)
	for index := range body {
		_, isValid = DecodeContent(body[:index], false)
		assert.True(t, isValid, "interrupted body of %d bytes", index)
		_, isValid = DecodeContent(body[:index], true)
		assert.False(t, isValid, "complete body of %d bytes", index)
		corrupt := slices.Clone(body)
		corrupt[index] ^= 1
		_, isValid = DecodeContent(corrupt, true)
		assert.False(t, isValid, "flipped bit in byte %d", index)
	}
}
