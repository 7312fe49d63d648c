package embedded_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/keeper/vault/embedded"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
)

func open(t *testing.T, files vfs.FS, path string) *embedded.Store {
	s, err := embedded.Open(files, path, 0, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return s
}

func TestAnAcknowledgedWriteSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk, "/vault/store")
	defer s.Close()
	w := vaulttest.Enrolled(t, vaulttest.Serve(s))
	for range 5 {
		write := w.Append(100)
		after := open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/vault/store")
		w.Service.Store = after
		require.Equal(t, write.Position(), w.Head().Position)
		require.NoError(t, after.Close())
		w.Service.Store = s
	}
}

func TestARestoredDirectoryDeclaresARollbackAndARestartDoesNot(t *testing.T) {
	path, backup := filepath.Join(t.TempDir(), "store"), t.TempDir()
	s := open(t, vfs.Default, path)
	w := vaulttest.Enrolled(t, vaulttest.Serve(s))
	restart := func(meanwhile func() error) {
		require.NoError(t, s.Close())
		require.NoError(t, meanwhile())
		s = open(t, vfs.Default, path)
		w.Service.Store = s
	}
	old := w.Append(1)
	restart(func() error { return os.CopyFS(backup, os.DirFS(path)) })
	require.False(t, w.Head().RolledBack)
	w.Append(1)
	restart(func() error {
		require.NoError(t, os.RemoveAll(path))
		return os.CopyFS(path, os.DirFS(backup))
	})
	require.Equal(t, old.Position(), w.Head().Position)
	require.True(t, w.Head().RolledBack)
	require.NoError(t, s.Close())
}

func TestAStoreThatIsBehindItsWitnessDeclaresARollback(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, disk, "/store")
	defer s.Close()
	w := vaulttest.Enrolled(t, vaulttest.Serve(s))
	w.Append(1)
	snapshot := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, s.Check(t.Context()))
	for files, rolledBack := range map[vfs.FS]bool{snapshot: true, disk.CrashClone(vfs.CrashCloneCfg{}): false} {
		restored, err := embedded.Open(files, "/store", s.Witnessed(), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		w.Service.Store = restored
		require.Equal(t, rolledBack, w.Head().RolledBack)
		require.NoError(t, restored.Close())
	}
}

func TestAStoreThatHasLostItsLogDeclaresARollbackWithNoOtherWitness(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, disk, "/store")
	w := vaulttest.Enrolled(t, vaulttest.Serve(s))
	restart := func(meanwhile func() error) {
		require.NoError(t, s.Close())
		require.NoError(t, meanwhile())
		s = open(t, disk, "/store")
		w.Service.Store = s
	}
	old := w.Append(1)
	restart(func() error { return nil })
	w.Append(1)
	restart(func() error { return disk.RemoveAll("/store/log") })
	require.Equal(t, old.Position(), w.Head().Position)
	require.True(t, w.Head().RolledBack)
	require.NoError(t, s.Close())
}
