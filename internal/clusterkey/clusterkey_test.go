package clusterkey

import (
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
