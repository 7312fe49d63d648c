//go:build unix

package config

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingsThatRootReplacesKeepTheirOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const service = 1234
	path := filepath.Join(t.TempDir(), configFile)
	require.NoError(t, writeFile(path, nil))
	require.NoError(t, os.Chown(path, service, service))
	require.NoError(t, replaceFile(path, []byte("new")))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, service, info.Sys().(*syscall.Stat_t).Uid)
}
