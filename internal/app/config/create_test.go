package config

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/consensus"
)

func TestAnInterruptedMakingCannotRunAndCanBeRepeated(t *testing.T) {
	root, c, first := Dir(filepath.Join(t.TempDir(), "new", "hub")), Default(Phone), NewSecrets(consensus.Regtest)
	machine, interrupted := Dir(root.Path("machine0")), errors.New("interrupted")
	require.ErrorIs(t, root.make(func() error {
		require.ErrorContains(t, root.Create(c, NewSecrets(consensus.Regtest)), "is another process making it?")
		return errors.Join(machine.found(c, c.Text, first), interrupted)
	}), interrupted)
	for _, d := range []Dir{root, machine} {
		_, err := d.Config()
		require.ErrorContains(t, err, "was interrupted")
	}

	second := NewSecrets(consensus.Regtest)
	require.NoError(t, root.Create(c, second))
	_, err := root.Config()
	require.NoError(t, err)
	require.NoError(t, root.Claim(c, second.Seed))
	kept, err := filepath.Glob(root.Path(leftoversPrefix + "*/machine0/seed"))
	require.NoError(t, err)
	require.Len(t, kept, 1, "no seed is deleted")
	require.ErrorContains(t, root.Create(c, NewSecrets(consensus.Regtest)), "is not empty")
	_, err = os.Stat(root.Path(unfinishedFile))
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestANodeCanBeMadeAtTheRootOfANewVolume(t *testing.T) {
	volume := Dir(t.TempDir())
	require.NoError(t, os.Mkdir(volume.Path("lost+found"), 0o700))
	require.NoError(t, volume.Create(Default(Phone), NewSecrets(consensus.Regtest)))
	require.DirExists(t, volume.Path("lost+found"))
	require.ErrorContains(t, volume.Create(Default(Phone), NewSecrets(consensus.Regtest)), "is not empty")
}

func TestAMachineThatJoinsDuringARotationAcceptsTheOldToken(t *testing.T) {
	d, secrets := Dir(t.TempDir()), NewSecrets(consensus.Regtest)
	secrets.OldTokens = []string{NewSecrets(consensus.Regtest).Token}
	require.NoError(t, d.Join(Default(Phone), secrets, nil))
	tokens, err := d.AdminTokens()
	require.NoError(t, err)
	require.Equal(t, []string{secrets.Token, secrets.OldTokens[0]}, tokens)
}

func TestMakingANodeFlushesEveryFolderThatItAddsTo(t *testing.T) {
	var flushed sync.Map
	disk := vfs.Default
	t.Cleanup(func() { vfs.Default = disk })
	vfs.Default = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync {
			flushed.Store(op.Path, true)
		}
		return nil
	}))
	top := t.TempDir()
	node := filepath.Join(top, "a", "b", "phone")
	require.NoError(t, Dir(node).Create(Default(Phone), NewSecrets(consensus.Regtest)))
	for dir := node; dir != filepath.Dir(top); dir = filepath.Dir(dir) {
		_, ok := flushed.Load(dir)
		require.True(t, ok, dir)
	}
}
