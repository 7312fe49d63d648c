// Package clitest runs real spliced processes for tests, and drives them from the command line.
package clitest

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Patience bounds every wait. It only turns a hang into a failure.
const Patience = time.Minute

// Password is the simulated chain's. It needs quoting in a settings file.
const Password = `pass "word`

// Miner moves a chain. It moves only when told, so that what is pending stays so, and payments do
// not age, however slow the host.
type Miner interface {
	Mine(blocks int) error
	// Fund pays the outputs in the next block.
	Fund(outputs ...*wire.TxOut) error
}

// World is a chain server, and a folder for the nodes that use it.
type World struct {
	*testing.T
	Root   string
	Server chain.Config
	// Sim is the chain of a World made by NewWorld.
	Sim *simchain.Chain
	// Release is the Program of the machines that are made from now on.
	Release string
	miner   Miner
	rpc     *chain.RPC

	mu       sync.Mutex
	machines []*Machine
}

type simMiner struct{ chain *simchain.Chain }

func (s simMiner) Mine(blocks int) error {
	for range blocks {
		s.chain.Mine(time.Now())
	}
	return nil
}

func (s simMiner) Fund(outputs ...*wire.TxOut) error {
	_, err := s.chain.Fund(outputs...)
	return err
}

// NewWorld makes a World on the simulated chain.
func NewWorld(t *testing.T) *World { return newSimWorld(t, simchain.New(time.Now()), nil) }

// NewSignetWorld makes a World on the lab's signet, where a block takes about a second of CPU.
func NewSignetWorld(t *testing.T) *World {
	return newSimWorld(t, simchain.NewOn(simchain.Signet, time.Now().AddDate(0, -1, 0)), simchain.Signet)
}

func newSimWorld(t *testing.T, sim *simchain.Chain, network *consensus.Network) *World {
	cfg := chain.Config{Network: network, User: "user", Password: Password, Fees: "estimatesmartfee"}
	server := httptest.NewServer(simchain.NewServer(sim, simchain.ServerConfig{User: cfg.User, Password: cfg.Password}))
	t.Cleanup(server.Close)
	cfg.URL = server.URL
	w := NewWorldOn(t, cfg, simMiner{sim})
	w.Sim = sim
	return w
}

// NewWorldOn makes a World on any server that indexes transactions.
func NewWorldOn(t *testing.T, server chain.Config, miner Miner) *World {
	w := &World{T: t, Root: t.TempDir(), Server: server, miner: miner, rpc: chain.NewRPC(server.URL, server.User, server.Password)}
	t.Cleanup(w.rpc.Close)
	require.NoError(t, os.WriteFile(w.passwordFile(), []byte(server.Password+"\r\n"), 0o600))
	return w
}

func (w *World) passwordFile() string { return filepath.Join(w.Root, "password") }

// FreeAddrs returns n addresses, with commas between them. Their ports stay reserved until this process
// ends, so the tests of another package cannot take one before a node starts, or while it is down.
func FreeAddrs(n int) string {
	var addrs []string
	for range n {
		port, err := proc.ReservePort()
		if err != nil {
			panic(err)
		}
		addrs = append(addrs, port.Addr)
	}
	return strings.Join(addrs, ",")
}

// InitNode runs `spliced init`.
func (w *World) InitNode(name string, machines int, flags ...string) []*Machine {
	args := []string{"init", "--json", "--machines", fmt.Sprint(machines), "--api", FreeAddrs(machines), "--chain-url", w.Server.URL,
		"--chain-user", w.Server.User, "--chain-password-file", w.passwordFile(), "--chain-fees", w.Server.Fees}
	if n := w.Server.Network; n != nil {
		args = append(args, "--network", n.Name, "--signet-challenge", hex.EncodeToString(n.Challenge))
	}
	if machines > 1 {
		args = append(args, "--mesh", FreeAddrs(machines))
	}
	var made struct {
		NodeID string `json:"node_id"`
		Dirs   []string
	}
	parent := &Machine{World: w, Dir: filepath.Join(w.Root, name), Program: w.Release}
	var r Result
	w.Until("the old device has sealed", func() bool { // A restore from a vault waits only 3 s for that.
		r = parent.Try(append(args, flags...)...)
		return !slices.Contains(flags, "--from-vault") || !AwaitsSeal(r.Stderr)
	})
	require.Zero(w, r.Status, "spliced init %s: %s", strings.Join(flags, " "), r.Stderr)
	require.NoError(w, json.Unmarshal([]byte(r.Stdout), &made))
	var all []*Machine
	for _, dir := range made.Dirs {
		all = append(all, w.Machine(dir, made.NodeID))
	}
	return all
}

// AwaitsSeal reports whether a restore from a vault was refused only because the old device was still writing.
func AwaitsSeal(refusal string) bool {
	return strings.Contains(refusal, "was not sealed") || strings.Contains(refusal, shipping.ErrMoved.Error())
}

// Machine takes charge of a directory of the given node.
func (w *World) Machine(dir, nodeID string) *Machine {
	m := &Machine{World: w, Dir: dir, ID: nodeID, Program: w.Release}
	w.Cleanup(m.cleanUp)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.machines = append(w.machines, m)
	return m
}

// Until waits for something to come true.
func (w *World) Until(what string, done func() bool) {
	w.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(50 * time.Millisecond) {
		require.False(w, time.Now().After(deadline), "gave up waiting until %s", what)
	}
}

// Ask makes a call to the chain server that must succeed.
func Ask[T any](w *World, method string, params ...any) (answer T) {
	w.Helper()
	require.NoError(w, w.rpc.Call(w.Context(), &answer, method, params...), method)
	return answer
}

// Height is that of the chain's tip.
func (w *World) Height() int32 { return Ask[int32](w, "getblockcount") }

// Mine makes blocks, and waits for the given machines' wallets to see them.
func (w *World) Mine(blocks int, watchers ...*Machine) {
	w.Helper()
	require.NoError(w, w.miner.Mine(blocks))
	tip := w.Height()
	for _, m := range watchers {
		w.Until(m.Dir+" has the tip", func() bool { return Answer[pb.GetWalletResponse](m, "wallet").BlockHeight == tip })
	}
}

// Mempool lists the transactions that wait for a block.
func (w *World) Mempool() []string { return Ask[[]string](w, "getrawmempool") }

// Tx returns a transaction that is mined or in the mempool.
func (w *World) Tx(txid string) *wire.MsgTx {
	tx, err := chain.DecodeTx(Ask[chain.Hex](w, "getrawtransaction", txid))
	require.NoError(w, err)
	return tx
}

// Broadcast waits until a transaction has reached the mempool, and returns its fee.
func (w *World) Broadcast(txid string) (fee int64) {
	w.Helper()
	w.Until(txid+" is in the mempool", func() bool { return slices.Contains(w.Mempool(), txid) })
	return w.Fee(w.Tx(txid))
}

// Fee is what a transaction leaves to the miner.
func (w *World) Fee(tx *wire.MsgTx) (fee int64) {
	for _, in := range tx.TxIn {
		fee += w.Tx(in.PreviousOutPoint.Hash.String()).TxOut[in.PreviousOutPoint.Index].Value
	}
	for _, out := range tx.TxOut {
		fee -= out.Value
	}
	return fee
}

// Script returns the output script of an address.
func (w *World) Script(text string) []byte {
	to, err := address.DecodeAddress(text, cmp.Or(w.Server.Network, consensus.Regtest).Params)
	require.NoError(w, err)
	script, err := txscript.PayToAddrScript(to)
	require.NoError(w, err)
	return script
}

// Send pays an address in the next block.
func (w *World) Send(address string, amount int64) {
	require.NoError(w, w.miner.Fund(wire.NewTxOut(amount, w.Script(address))))
}
