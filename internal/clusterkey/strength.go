package clusterkey

import (
	"fmt"
	"strings"
)

const (
	// minStrongSize is the length of 128 bits in base 32.
	minStrongSize  = 26
	minEntropyBits = 72
	// A byte counts as a hexadecimal digit at most, and less if it continues a word.
	bitsPerByte, bitsPerWordLetter = 4, 1.5
	// maxExaminedSize bounds the quadratic search for repetitions.
	maxExaminedSize = 4096
)

// CheckStrength returns an error if the secret is short, or looks like words, sequences or repetitions. It cannot prove randomness.
func (s Secret) CheckStrength() error {
	if len(s.text) < minStrongSize {
		return fmt.Errorf("the cluster secret is guessable: it has %d bytes, expected at least %d random ones", len(s.text), minStrongSize)
	}
	if estimateEntropyBits(s.text[:min(len(s.text), maxExaminedSize)]) < minEntropyBits {
		return fmt.Errorf("the cluster secret is guessable: its words, sequences or repetitions leave under %d bits of entropy", minEntropyBits)
	}
	return nil
}

func estimateEntropyBits(text string) (bitCount float64) {
	for index := range len(text) {
		switch {
		case index >= 2 && (isSequence(text[index-2:index+1]) || strings.Contains(text[:index], text[index-2:index+1])):
		case text[index] == ' ' || text[index] == '-' || text[index] == '_':
		case index >= 1 && isLowerCase(text[index]) && isLowerCase(text[index-1]|0x20):
			bitCount += bitsPerWordLetter
		default:
			bitCount += bitsPerByte
		}
	}
	return bitCount
}

func isLowerCase(character byte) bool { return 'a' <= character && character <= 'z' }

// isSequence reports whether three bytes ascend or descend by 1.
func isSequence(triple string) bool {
	step := int8(triple[1] - triple[0])
	return (step == 1 || step == -1) && step == int8(triple[2]-triple[1])
}
