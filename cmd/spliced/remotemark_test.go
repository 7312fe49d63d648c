package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/keeper/keepertest"
)

// snapshotHosts returns what puts the machines' directories and their hosts' marks back as they are now.
func snapshotHosts(t *testing.T, machines []*clitest.Machine) (restore func()) {
	copies := map[string]string{machines[0].StateDir(): t.TempDir()}
	for _, m := range machines {
		m.Stop(syscall.SIGTERM)
		copies[filepath.Join(m.Dir, "data")] = t.TempDir()
	}
	for dir, copied := range copies {
		require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	}
	clitest.Start(machines...)
	return func() {
		for _, m := range machines {
			m.Stop(syscall.SIGTERM)
			m.Reboot()
		}
		for dir, copied := range copies {
			require.NoError(t, os.RemoveAll(dir))
			require.NoError(t, os.CopyFS(dir, os.DirFS(copied)))
		}
	}
}

// restoredHub has lost an invoice, with all its hosts. It is not running.
func restoredHub(t *testing.T, machines int, vault *keepertest.Service) []*clitest.Machine {
	w, flags := clitest.NewWorld(t), []string{"--hub", "--shards", "2", "--listen", clitest.FreeAddrs(machines)}
	if vault != nil {
		flags = append(flags, vault.InitFlags()...)
	}
	hub := w.InitNode("hub", machines, flags...)
	clitest.Start(hub...)
	hub[0].Text("invoice", "create", "1000sat")
	restore := snapshotHosts(t, hub)
	require.False(t, recoveryOf(hub[0]).Needed)
	hub[0].Text("invoice", "create", "2000sat")
	for _, m := range hub {
		w.Until("the vault has answered", func() bool { return !remoteMarkFails(m) })
	}
	restore()
	return hub
}

func remoteMarkFails(m *clitest.Machine) bool {
	_, metrics := get(m, "/metrics", m.Text("token", "read-only"))
	return strings.Contains(metrics, "\nspliced_remote_mark_failing 1")
}

func TestAHubWhoseHostsAreAllRestoredHaltsOnlyIfItHasAVault(t *testing.T) {
	for _, machines := range []int{1, 3} {
		for _, hasVault := range []bool{false, true} {
			t.Run(fmt.Sprint(machines, " ", hasVault), func(t *testing.T) {
				t.Parallel()
				var vault *keepertest.Service
				if hasVault {
					vault = keepertest.New(t, "vault").Start()
				}
				hub := restoredHub(t, machines, vault)
				clitest.Start(hub...)
				require.Equal(t, hasVault, recoveryOf(hub[0]).Needed)
				if hasVault {
					hub[0].Text("recover")
					for _, m := range hub {
						m.Stop(syscall.SIGTERM)
					}
					clitest.Start(hub...)
					require.False(t, recoveryOf(hub[0]).Needed)
				}
			})
		}
	}
}

func TestAHubServesWithoutItsVaultAndHaltsAtALateProof(t *testing.T) {
	t.Parallel()
	vault := keepertest.New(t, "vault").Start()
	hub := restoredHub(t, 1, vault)[0]
	vault.Stop()
	clitest.Start(hub)
	require.True(t, remoteMarkFails(hub))
	for range 5 { // Its log overtakes the mark.
		hub.Text("invoice", "create", "3000sat")
	}
	vault.Start()
	hub.AwaitFailure()
	require.Contains(t, hub.Logged(), "the freshness mark in the vault proves")
	clitest.Start(hub)
	require.True(t, recoveryOf(hub).Needed)
}
