// The race detector makes real proof of work too slow.
//go:build !race

package phone_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAPhoneOnASignetIsRestoredFromItsPhrase(t *testing.T) {
	w, ctx := clitest.NewSignetWorld(t), t.Context()
	net := newNetwork(t, w.Server.URL)
	chain := phone.Chain{
		Network: phone.Signet, SignetChallenge: hex.EncodeToString(w.Server.Network.Challenge),
		URL: net.url, User: w.Server.User, Password: w.Server.Password,
	}
	lost, phrase := filepath.Join(w.Root, "lost"), phone.Phrase{Words: phone.NewDatedPhrase(), Passphrase: "x"}
	require.ErrorContains(t, phone.CreateWith(lost, chain, phone.Seed{1}), "only for regtest")
	require.ErrorContains(t, phone.CreateWith(lost, chain, phone.Phrase{Words: strings.Repeat("zoo ", 12)}), "does not add up")
	require.NoError(t, phone.CreateWith(lost, chain, phrase))
	_, err := phone.StartWith(ctx, lost, phone.Phrase{Words: phrase.Words}, nil)
	require.ErrorContains(t, err, "wrong seed")

	net.delay.Store(-1)
	_, err = phone.StartWith(ctx, lost, phrase, nil)
	require.ErrorContains(t, err, "chain server", "without a tip it would have to read the whole chain")
	net.delay.Store(0)
	p, err := phone.StartWith(ctx, lost, phrase, nil)
	require.NoError(t, err)
	made, err := p.NewAddress(ctx, &pb.NewAddressRequest{})
	require.NoError(t, err)
	require.NoError(t, p.Close())
	w.Send(made.Address, 70_000)
	w.Mine(3)

	found := filepath.Join(w.Root, "found")
	require.NoError(t, phone.Restore(found, chain, phrase, 0))
	p, err = phone.Options{Phrase: &phrase}.Start(ctx, found)
	require.NoError(t, err)
	defer p.Close()
	w.Until("the coin is found", func() bool {
		wallet, _ := p.GetWallet(ctx, &pb.GetWalletRequest{})
		return wallet.GetBalance().GetSpendableSat() == 70_000
	})
}

func TestAnOldPhraseThatIsPassedOffAsNewIsRestored(t *testing.T) {
	for name, pruned := range map[string]bool{"from its birthday": false, "with a warning if that is pruned": true} {
		t.Run(name, func(t *testing.T) {
			w := clitest.NewSignetWorld(t)
			server := chaintest.NewFaulty(t, w.Server.URL)
			chain := phone.Chain{
				Network: phone.Signet, SignetChallenge: hex.EncodeToString(w.Server.Network.Challenge),
				URL: server.URL, User: w.Server.User, Password: w.Server.Password,
			}
			w.Mine(3)
			u := useSeed(w, chain, keys.NewPhrase(time.Now().AddDate(0, 0, -7)).Text())
			if pruned {
				server.Set(chaintest.Fault{PrunedBlocks: []chainhash.Hash{w.Sim.Block(1).Hash, w.Sim.Block(2).Hash}})
			}
			require.NoError(t, phone.CreateWith(u.dir, chain, u.phrase))
			require.Equal(t, pruned, u.warnsOfUnreadBlocks())
			if !pruned {
				u.requireCoin()
			}
		})
	}
}

func TestALightRestoreLowersItsHeightToTheBirthday(t *testing.T) {
	w := clitest.NewSignetWorld(t)
	w.Mine(10)
	chain := phone.Chain{Network: phone.Signet, SignetChallenge: hex.EncodeToString(w.Server.Network.Challenge), Electrum: []string{serveElectrum(w, simchain.Honest)}}
	found := filepath.Join(w.Root, "found")
	require.NoError(t, phone.Restore(found, chain, phone.Phrase{Words: phone.NewDatedPhrase()}, w.Height()))
	require.Contains(t, strings.Split(w.Machine(found, "").Read("spliced.toml"), "\n"), "restore_height = 1")
}

// hangingUp drops each connection on which it is asked for a history.
type hangingUp struct{ net.Listener }

func (l hangingUp) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return hangingUpConn{conn}, err
}

type hangingUpConn struct{ net.Conn }

func (c hangingUpConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.Contains(p[:n], []byte("get_history")) {
		c.Close()
		return 0, net.ErrClosed
	}
	return n, err
}

func TestALightRestoreLowersItsHeightThoughAServerHangsUp(t *testing.T) {
	w := clitest.NewSignetWorld(t)
	w.Mine(10)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go simchain.NewElectrum(w.Sim).Serve(t.Context(), hangingUp{listener})
	servers := []string{serveElectrum(w, simchain.Honest), "tcp://" + listener.Addr().String()}
	chain := phone.Chain{Network: phone.Signet, SignetChallenge: hex.EncodeToString(w.Server.Network.Challenge), Electrum: servers}
	found := filepath.Join(w.Root, "found")
	require.NoError(t, phone.Restore(found, chain, phone.Phrase{Words: phone.NewDatedPhrase()}, w.Height()))
	require.Contains(t, strings.Split(w.Machine(found, "").Read("spliced.toml"), "\n"), "restore_height = 1")
}

func TestTheFirstStartChecksARestoreHeightThatNoServerCould(t *testing.T) {
	w, ctx := clitest.NewSignetWorld(t), t.Context()
	w.Mine(5)
	server, oldest := chaintest.NewFaulty(t, w.Server.URL), []chainhash.Hash{w.Sim.Block(1).Hash, w.Sim.Block(2).Hash}
	chain := phone.Chain{
		Network: phone.Signet, SignetChallenge: hex.EncodeToString(w.Server.Network.Challenge),
		URL: server.URL, User: w.Server.User, Password: w.Server.Password,
	}
	lost, phrase := filepath.Join(w.Root, "lost"), phone.Phrase{Words: phone.NewDatedPhrase()}
	start := func(dir string) *phone.Phone {
		p, err := phone.Options{Phrase: &phrase, StateDir: dir + "-state"}.Start(ctx, dir)
		require.NoError(t, err)
		return p
	}
	require.NoError(t, phone.CreateWith(lost, chain, phrase))
	p := start(lost)
	made, err := p.NewAddress(ctx, &pb.NewAddressRequest{})
	require.NoError(t, errors.Join(err, p.Close()))
	w.Send(made.Address, 70_000)
	w.Mine(10)

	light := phone.Chain{Network: chain.Network, SignetChallenge: chain.SignetChallenge}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	door := &shuttable{Listener: listener}
	go simchain.NewElectrum(w.Sim).Serve(ctx, door)
	light.Electrum = []string{"tcp://" + listener.Addr().String()}

	for name, c := range map[string]struct {
		chain         phone.Chain
		atInit, later chaintest.Fault
	}{
		"away":   {chain: chain, atInit: chaintest.Fault{Down: true}},
		"pruned": {chain, chaintest.Fault{PrunedBlocks: oldest}, chaintest.Fault{PrunedBlocks: oldest}},
		"light":  {chain: light},
	} {
		found := filepath.Join(w.Root, name)
		server.Set(c.atInit)
		door.shut.Store(true)
		given, pruned := w.Height()-2, len(c.later.PrunedBlocks) > 0
		if pruned {
			given = 5 // just before the coin
		}
		require.NoError(t, phone.Restore(found, c.chain, phrase, given))
		server.Set(c.later)
		door.shut.Store(false)
		for range 2 {
			p := start(found)
			w.Until("the coin is found: "+name, func() bool {
				wallet, _ := p.GetWallet(ctx, &pb.GetWalletRequest{})
				return wallet.GetBalance().GetSpendableSat() == 70_000
			})
			require.NoError(t, p.Close())
		}
		if pruned {
			note, err := os.ReadFile(filepath.Join(found, "data", "made.toml"))
			require.NoError(t, err)
			require.Contains(t, string(note), "lowered_to = 5\n", "the node must not need the blocks that are pruned next")
		}
	}
}

// shuttable drops each connection that comes while it is shut.
type shuttable struct {
	net.Listener
	shut atomic.Bool
}

func (l *shuttable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.shut.Load() {
		conn.Close()
	}
	return conn, err
}

func TestAPhraseThatWasUsedOnItsBirthdayIsRestored(t *testing.T) {
	w := clitest.NewSignetWorld(t)
	chain := phone.Chain{
		Network: phone.Signet, SignetChallenge: hex.EncodeToString(w.Server.Network.Challenge),
		URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password,
	}
	w.Mine(3)
	u := useSeed(w, chain, phone.NewDatedPhrase())
	require.NoError(t, phone.CreateWith(u.dir, chain, u.phrase))
	u.requireCoin()
}
