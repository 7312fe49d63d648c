package config

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
)

func FuzzSeedFile(f *testing.F) {
	digits := strings.Repeat("0aF9", 16)
	for _, seed := range []string{digits + "\n", "\ufeff" + digits + "\r\n", digits[1:], strings.Repeat("Zoo\r\n", 11) + "wrong", strings.Repeat("zoo ", 12), digits + "00", "\xff\xfe0\x00a\x00"} {
		f.Add([]byte(seed))
	}
	f.Add([]byte(encryptSeed(digits, "a long password")))
	f.Add([]byte(encryptedLabel + "AAAA"))
	dir := Dir(f.TempDir())
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(dir.SeedPath(), data, 0o600))
		seed, err := dir.Seed()
		if errors.Is(err, ErrNoPassword) || errors.Is(err, errSeedDamaged) || errors.Is(err, errSeedVersion) {
			return
		}
		if err != nil {
			require.Regexp(t, `^( must hold 64 hex digits or a BIP 39 phrase|: the phrase has \d+ words, and must have 12, 15, 18, 21 or 24|`+
				`: word \d+ of the phrase is not on BIP 39's English list|: the phrase does not add up: a word is wrong or out of place)$`,
				strings.TrimPrefix(err.Error(), dir.SeedPath()), "an error quotes nothing of a secret")
			return
		}
		// Without its zero bytes, UTF-16 reads as ASCII.
		require.Contains(t, strings.Join(strings.Fields(strings.ToLower(strings.ReplaceAll(string(data), "\x00", ""))), " "), seed.Text())
	})
}

func FuzzIdentityFile(f *testing.F) {
	c, seed, dir := clustered(), keys.Seed{1}, Dir(f.TempDir())
	require.NoError(f, dir.Claim(c, seed))
	written, err := os.ReadFile(dir.identityPath())
	require.NoError(f, err)
	text := string(written)
	for _, seed := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), text[:len(text)/2], text + "x = 1\n", ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(dir.identityPath(), data, 0o600))
		if dir.Claim(c, seed) == nil {
			text, err := plainText(data)
			require.NoError(t, err)
			var have identity
			require.NoError(t, toml.Unmarshal(text, &have))
			require.Equal(t, identityOf(c, seed), have)
		}
		after, err := os.ReadFile(dir.identityPath())
		require.NoError(t, err)
		require.Equal(t, string(data), string(after), "a claim never rewrites the file")
	})
}
