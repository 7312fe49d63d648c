package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const encryptedSeed = `^spliced-encrypted-seed-1:\S+\s*$`

func passwordFile(w *clitest.World, password string) string {
	path := filepath.Join(w.Root, password)
	require.NoError(w, os.WriteFile(path, []byte(password+"\n"), 0o600))
	return path
}

func TestAMainnetSeedIsEncryptedByDefault(t *testing.T) {
	w := clitest.NewWorld(t)
	node := w.Machine(filepath.Join(w.Root, "node"), "")
	for want, flags := range map[string][]string{
		"--plain-seed":           nil,
		"at least 12 characters": {"--seed-password-file", passwordFile(w, "short")},
		"must be outside":        {"--seed-password-file", filepath.Join(node.Dir, "password")},
	} {
		require.Contains(t, node.Try(append([]string{"init", "--network", "mainnet", "--no-vault", "--no-tower"}, flags...)...).Stderr, want)
		require.NoDirExists(t, node.Dir)
	}
	node.Env = []string{"SPLICED_SEED_PASSWORD_FILE=" + passwordFile(w, "the-first-password")}
	node.Text("init", "--network", "mainnet", "--no-vault", "--no-tower")
	require.Regexp(t, encryptedSeed, node.Read("seed"))
	words := strings.Fields(node.Text("seed", "show"))
	require.Len(t, words, 24)
	require.Contains(t, node.Text("descriptors"), "xpub")
	node.Text("seed", "decrypt")
	require.Equal(t, words, strings.Fields(node.Read("seed")))
}

func TestAnEncryptedSeedThroughANodesLife(t *testing.T) {
	w := clitest.NewWorld(t)
	first, second := passwordFile(w, "the-first-password"), passwordFile(w, "the-second-password")
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(1))[0]
	hub.Text("seed", "encrypt", "--new-password-file", first)
	require.Contains(t, hub.Try("run").Stderr, "--seed-password-file")
	hub.Env = []string{"SPLICED_SEED_PASSWORD_FILE=" + first}
	clitest.Start(hub)

	hub.Text("seed", "encrypt", "--new-password-file", second)
	hub.Kill()
	require.Contains(t, hub.Try("run").Stderr, "password is wrong")
	hub.Env = []string{"SPLICED_SEED_PASSWORD_FILE=" + second}
	clitest.Start(hub)

	hub.Env = nil
	require.Equal(t, hub.ID, clitest.Answer[pb.GetInfoResponse](hub, "info").NodeId, "a caller needs no password")
	backup := filepath.Join(w.Root, "backup")
	hub.Text("backup", backup)
	hub.Text("backup", "--verify", backup, "--seed-password-file", second)
	restored := w.InitNode("restored", 1, "--restore", filepath.Join(hub.Dir, "seed"), "--from-backup", backup, "--seed-password-file", second)[0]
	require.Equal(t, hub.ID, restored.ID)

	others := filepath.Join(w.Root, "others")
	hub.Text("cluster", "add", others, "--mesh", clitest.FreeAddrs(3), "--listen", clitest.FreeAddrs(3), "--seed-password-file", second)
	for _, m := range []*clitest.Machine{restored, w.Machine(filepath.Join(others, "machine1"), hub.ID)} {
		require.Regexp(t, encryptedSeed, m.Read("seed"))
		m.Text("run", "--check", "--seed-password-file", second)
	}
}
