package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

var storedEpoch = time.Unix(1_700_000_000, 0)

type timelessMiner struct{ *simchain.Chain }

func (c timelessMiner) Mine(blocks int) error {
	for range blocks {
		c.Chain.Mine(storedEpoch)
	}
	return nil
}

func (c timelessMiner) Fund(outputs ...*wire.TxOut) error {
	_, err := c.Chain.Fund(outputs...)
	return err
}

// newTimelessWorld has a chain whose blocks do not depend on the date, so that they can be mined again.
func newTimelessWorld(t *testing.T) *clitest.World {
	sim := simchain.New(storedEpoch)
	server := httptest.NewServer(simchain.NewServer(sim, simchain.ServerConfig{}))
	t.Cleanup(server.Close)
	w := clitest.NewWorldOn(t, chain.Config{URL: server.URL, User: "user", Password: "password", Fees: "5"}, timelessMiner{sim})
	w.Sim = sim
	return w
}

// keepStored puts the chain's blocks, and the seeds and data of stopped machines, in a folder.
func keepStored(w *clitest.World, dir string, machines []*clitest.Machine) {
	for _, m := range machines {
		copyNode(w, m.Dir, storedPlace(dir, m))
	}
	var blocks bytes.Buffer
	for height := int32(simchain.StartHeight + 1); height <= w.Height(); height++ {
		b := w.Sim.Block(height)
		fmt.Fprint(&blocks, b.Hash)
		for _, tx := range b.Txs[1:] {
			fmt.Fprintf(&blocks, " %x", chain.EncodeTx(tx.MsgTx))
		}
		fmt.Fprintln(&blocks)
	}
	require.NoError(w, os.WriteFile(filepath.Join(dir, "blocks.txt"), blocks.Bytes(), 0o600))
}

// restoreStored mines the kept blocks again, and gives the machines the kept seeds and data.
func restoreStored(w *clitest.World, dir string, machines []*clitest.Machine) {
	blocks, err := os.ReadFile(filepath.Join(dir, "blocks.txt"))
	require.NoError(w, err)
	for line := range strings.Lines(string(blocks)) {
		words := strings.Fields(line)
		for _, word := range words[1:] {
			require.NoError(w, w.Sim.Force(parseTx(w, word)))
		}
		require.Equal(w, words[0], w.Sim.Mine(storedEpoch).Hash.String(), "the simulated chain no longer makes the stored blocks")
	}
	putBack(dir, machines)
}

func putBack(dir string, machines []*clitest.Machine) {
	for _, m := range machines {
		require.NoError(m, os.RemoveAll(filepath.Join(m.Dir, "data")))
		copyNode(m.World, storedPlace(dir, m), m.Dir)
	}
}

func parseTx(w *clitest.World, text string) *wire.MsgTx {
	raw, err := hex.DecodeString(text)
	require.NoError(w, err)
	tx, err := chain.DecodeTx(raw)
	require.NoError(w, err)
	return tx
}

func storedPlace(dir string, m *clitest.Machine) string {
	return filepath.Join(dir, strings.TrimPrefix(m.Dir, m.Root))
}

// copyNode copies a machine's seed and data, but not its settings, which hold ports, nor the imprint of its files.
func copyNode(w *clitest.World, from, to string) {
	require.NoError(w, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "IMPRINT" || name != "seed" && !strings.HasPrefix(name, "data/") {
			return err
		}
		data, err := os.ReadFile(filepath.Join(from, name))
		if err == nil {
			err = os.MkdirAll(filepath.Dir(filepath.Join(to, name)), 0o700)
		}
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(to, name), data, 0o600)
	}))
}

func formatOf(m *clitest.Machine) int {
	var label struct{ Version int }
	require.NoError(m, json.NewDecoder(strings.NewReader(m.Read("data/records/FORMAT"))).Decode(&label))
	return label.Version
}
