package config

import (
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/cluster/replica"
)

func TestANewFileIsPlacedWhereLinksAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seed")
	create := func(content string) error {
		return placeFile(path, writing([]byte(content)), func(from, to string) error {
			return placeNew(from, to, func(_, _ string) error { return fs.ErrPermission })
		})
	}
	require.NoError(t, create("first"))
	require.ErrorIs(t, create("second"), fs.ErrExist)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
}

func TestSettingsThatWerePutBackDoNotHideARestoreFromTheSeed(t *testing.T) {
	dir, restored, secrets := Dir(t.TempDir()), Default(Phone), NewSecrets(consensus.Regtest)
	restored.Wallet.RestoreHeight = 7
	require.NoError(t, dir.Create(restored, secrets))
	require.NoError(t, dir.Claim(restored, secrets.Seed))
	require.ErrorContains(t, dir.Claim(Default(Phone), secrets.Seed), "wallet.restore_height = 7")

	restored.StateDir = t.TempDir()
	host, err := replica.Open(dir.Replica(restored, secrets.Seed))
	require.NoError(t, err)
	require.NoError(t, host.Started())
	require.NoError(t, host.Close())
	require.NoError(t, dir.Claim(Default(Phone), secrets.Seed), "the operator may end the search once it has run")
}

func TestAMarkHasAPlaceWithoutAHomeInTheEnvironment(t *testing.T) {
	t.Setenv("HOME", "")
	t.Setenv("XDG_STATE_HOME", "")
	if account, err := user.Current(); err == nil && account.HomeDir != "" {
		require.Equal(t, filepath.Join(account.HomeDir, ".local", "state", "spliced"), hostStateDir())
	} else {
		require.ErrorContains(t, Default(Phone).CheckStateDir(), "state_dir")
	}
}
