package clusterkey

import (
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func parseSecret(t *testing.T, content string) Secret {
	secret, err := ParseSecret([]byte(content))
	require.NoError(t, err)
	return secret
}

func TestSecretFileVariantsGiveOneSecret(t *testing.T) {
	const clean = "first line größe\nsecond line"
	variants := []string{clean + "\n", "\ufeff" + clean, "first line größe\r\nsecond line\r\n", " first line größe \r\n\r\n\tsecond line\r"}
	for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encoded, err := unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().String(variants[2])
		require.NoError(t, err)
		variants = append(variants, encoded)
	}
	for _, variant := range variants {
		require.Equal(t, parseSecret(t, clean), parseSecret(t, variant), "%q", variant)
	}
	require.NotEqual(t, parseSecret(t, clean), parseSecret(t, "first line größesecond line"))
	require.NotEqual(t, parseSecret(t, "0123456789abcdef\x80"), parseSecret(t, "0123456789abcdef\x81"), "a secret need not be text")
	_, err := ParseSecret([]byte("short          \r\n"))
	require.ErrorContains(t, err, "has 5 bytes")
}

func TestSealedSecretNeedsClusterSecretAndKeyID(t *testing.T) {
	secret := parseSecret(t, "0123456789abcdef")
	wrapped := secret.CreateWrappedKey()
	_, err := parseSecret(t, "0123456789abcdeg").UnwrapKey(wrapped)
	require.ErrorIs(t, err, ErrWrongSecret)
	key, err := secret.UnwrapKey(wrapped)
	require.NoError(t, err)

	sealed := key.SealAccessSecret("agent", "password")
	require.NotContains(t, string(sealed), "password")
	require.Equal(t, sealed, key.SealAccessSecret("agent", "password"))
	opened, err := key.OpenAccessSecret("agent", sealed)
	require.NoError(t, err)
	require.Equal(t, "password", opened)
	_, err = key.OpenAccessSecret("root", sealed)
	require.Error(t, err)
	otherKey, err := secret.UnwrapKey(secret.CreateWrappedKey())
	require.NoError(t, err)
	_, err = otherKey.OpenAccessSecret("agent", sealed)
	require.Error(t, err)
}

func TestWrappedKeyDependsOnItsOwnSalt(t *testing.T) {
	secret := parseSecret(t, "0123456789abcdef")
	first, second := secret.CreateWrappedKey(), secret.CreateWrappedKey()
	require.Len(t, first, saltSize+sealOverhead+keySize)
	for _, changed := range [][]byte{append(second[:saltSize], first[saltSize:]...), first[saltSize:], first[1:], nil} {
		_, err := secret.UnwrapKey(changed)
		require.ErrorIs(t, err, ErrWrongSecret)
	}
	unsalted := secret.CreateUnsaltedKey()
	require.Len(t, unsalted, sealOverhead+keySize)
	_, err := secret.UnwrapKey(unsalted)
	require.NoError(t, err)
}

func TestStoredSaltedKeyUnwraps(t *testing.T) {
	wrapped, err := hex.DecodeString("ce9e194df569f48f901abaf558e935d2" +
		"531137c3c1acac38dc2d694aa7ff0b5ee36cdb82b3c9fd4aa2e0a5da901b30d5411926199c0f462864ee9b8b48691e1b41d0dbc9243eae5dc7c97d65")
	require.NoError(t, err)
	_, err = parseSecret(t, "0123456789abcdef").UnwrapKey(wrapped)
	require.NoError(t, err)
}

func TestGuessableSecretsAreWeak(t *testing.T) {
	for _, text := range []string{
		"x7Kq9ZpL2mVb8RtW", "correct horse battery staple", "the-secret-of-our-production-cluster", "Summer2024!Backup#Production",
		"0123456789abcdef0123456789abcdef", "ABCDEFGHIJKLMNOPQRSTUVWXYZ9876543210", strings.Repeat("0", 1<<20), strings.Repeat("x7Kq9ZpL", 20),
		"CORRECTHORSEBATTERYSTAPLE2024", "OUR PRODUCTION BACKUP CLUSTER SECRET", "ThisIsTheSecretOfOurProductionBackupCluster2025!",
		"It was the best of times, it was the worst of times, it was the age of wisdom, it was the age of foolishness",
		"The quick brown fox jumps over the lazy dog while nobody is watching the backup servers",
	} {
		require.ErrorContains(t, parseSecret(t, text).CheckStrength(), "guessable", "%.40s", text)
	}
}

func TestGeneratedSecretsAreStrong(t *testing.T) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 32)
	for range 20_000 {
		_, _ = random.Read(value)
		for _, text := range []string{
			base64.StdEncoding.EncodeToString(value), hex.EncodeToString(value[:16]), base32.StdEncoding.EncodeToString(value)[:26], string(value),
		} {
			require.NoError(t, Secret{text}.CheckStrength(), "%q", text)
		}
	}
}

func BenchmarkUnwrapKey(b *testing.B) {
	secret := Secret{"0123456789abcdef"}
	wrapped := secret.CreateWrappedKey()
	for b.Loop() {
		_, _ = secret.UnwrapKey(wrapped)
	}
}
