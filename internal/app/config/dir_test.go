package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContainsFollowsSymlinks(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	alias := filepath.Join(elsewhere, "alias")
	require.NoError(t, os.Symlink(dir, alias))
	t.Chdir(elsewhere)
	require.True(t, Dir(alias).Contains(filepath.Join(dir, "password")))
	require.True(t, Dir(dir).Contains(filepath.Join("alias", "not", "made")))
	require.False(t, Dir(alias).Contains(filepath.Join(elsewhere, "password")))
	require.False(t, Dir(elsewhere).Contains(""))
}
