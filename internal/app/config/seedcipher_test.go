package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
)

const password = "correct horse caf\u00e9"

func dirWithSeed(t *testing.T, text string) Dir {
	d := Dir(t.TempDir())
	require.NoError(t, os.WriteFile(d.SeedPath(), []byte(text), 0o600))
	return d
}

// The first format must open for good.
const pinnedSeed = "spliced-encrypted-seed-1:C8adHa5/6BahMqc3/auwy7yr93DkLdOe9VFkbAUoIz9J7PUYVuNf3i79+/MGmfM2hGjKT+J8m6g2po1NdXL1Aoqi/nVXpM7/zjgwC313+pGxpKeWR3GSF9qMmXgemXTmAitslA=="

func TestAnEncryptedSeedOpensOnlyWithItsPassword(t *testing.T) {
	d := dirWithSeed(t, "\ufeff"+pinnedSeed+"\r\n")
	for _, typed := range []string{password, " correct horse cafe\u0301\n"} {
		seed, err := d.Unlock(Given(typed))
		require.NoError(t, err)
		require.Equal(t, keys.Seed{7}, seed)
	}
	_, err := d.Unlock(Given("correct horse cafe"))
	require.ErrorIs(t, err, ErrWrongPassword)
	_, err = d.Seed()
	require.ErrorIs(t, err, ErrNoPassword)
}

func TestDamageIsNotBlamedOnThePassword(t *testing.T) {
	for i := len(encryptedLabel); i < len(pinnedSeed)-4; i++ {
		other := "A"
		if pinnedSeed[i] == 'A' {
			other = "B"
		}
		for _, text := range []string{pinnedSeed[:i], pinnedSeed[:i] + other + pinnedSeed[i+1:]} {
			_, err := unlock(text, Given(password))
			require.ErrorIs(t, err, errSeedDamaged)
		}
	}
	_, err := unlock(strings.Replace(pinnedSeed, "-1:", "-2:", 1), Given(password))
	require.ErrorIs(t, err, errSeedVersion)
}

// A second name for the old file shows that not a byte of it is written, so no power cut can tear it.
func TestANewPasswordReplacesTheFileWhole(t *testing.T) {
	volume, d := dirWithSeed(t, pinnedSeed), Dir(t.TempDir())
	old := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.Link(volume.SeedPath(), old))
	require.NoError(t, os.Symlink(volume.SeedPath(), d.SeedPath()))

	for _, bad := range []string{"short", "            ", "two lines\nof text"} {
		require.Error(t, d.RewriteSeed(keys.Seed{7}, bad))
	}
	require.NoError(t, d.RewriteSeed(keys.Seed{7}, "another password"))
	seed, err := volume.Unlock(Given("another password"))
	require.NoError(t, err, "the link's target is what was replaced")
	require.Equal(t, keys.Seed{7}, seed)
	before, err := os.ReadFile(old)
	require.NoError(t, err)
	require.Equal(t, pinnedSeed, string(before))
	files, err := volume.contents()
	require.NoError(t, err)
	require.Len(t, files, 1)
}
