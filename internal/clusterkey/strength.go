package clusterkey

import (
	"errors"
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
	// frequentPairs are adjacent letters that make up most of English words, but about a quarter of random ones.
	frequentPairs = "ab ac ad ag ai ak al am an ap ar as at av ay ba be bl bo br bu ca ce ch ci ck cl co cr ct cu da de di do ds du ea ec ed ee ef el em en " +
		"ep er es et ev ew ex ey fa fe ff fi fo fr ga ge gh gi go gr ha he hi ho ht ia ic id ie if ig il im in io ir is it iv ke ki la ld le li ll lo ls lu " +
		"ly ma me mi mo mp na nc nd ne ng ni no ns nt ob oc od of ol om on oo op or os ot ou ov ow pa pe pl po pr qu ra rd re ri rm rn ro rr rs rt ru ry " +
		"sa sc se sh si so sp ss st su ta te th ti to tr ts tt tu ty ul um un up ur us ut ve vi wa we wh wi wo yo"
	// A secret is text if it has minTextPairCount pairs of letters, and that percentage of them is frequent.
	minTextPairCount, minFrequentPercent = 20, 75
)

// CheckStrength returns an error if the secret is short, or looks like words, sequences or repetitions. It cannot prove randomness.
func (s Secret) CheckStrength() error {
	if len(s.text) < minStrongSize {
		return fmt.Errorf("the cluster secret is guessable: it has %d bytes, expected at least %d random ones", len(s.text), minStrongSize)
	}
	if estimateEntropyBits(s.text[:min(len(s.text), maxExaminedSize)]) < minEntropyBits {
		return fmt.Errorf("the cluster secret is guessable: its words, sequences or repetitions leave under %d bits of entropy", minEntropyBits)
	}
	if isNaturalText(s.text[:min(len(s.text), maxExaminedSize)]) {
		return errors.New("the cluster secret is guessable: it consists of words, expected random bytes")
	}
	return nil
}

// isNaturalText recognizes a sentence of any length, and words in capitals.
func isNaturalText(text string) bool {
	pairCount, frequentCount := 0, 0
	for index := 1; index < len(text); index++ {
		if pair := []byte{text[index-1] | 0x20, text[index] | 0x20}; isLowerCase(pair[0]) && isLowerCase(pair[1]) {
			if pairCount++; strings.Contains(frequentPairs, string(pair)) {
				frequentCount++
			}
		}
	}
	// The few letters of a hexadecimal number form many frequent pairs.
	return pairCount >= max(minTextPairCount, len(text)/2) && 100*frequentCount >= minFrequentPercent*pairCount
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
